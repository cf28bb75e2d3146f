# Ctrl-Z ended a job on several hosts

**Found.** By a model-made test of the operator's tools. After 14 s every rank had failed with
`no_keeper`.

**Cause.** The launcher, which is the keeper, stopped without its ranks.

**Fix.** With `--hosts` it declines the signal, and says so. Passing it on would leave stopped ranks
behind a launcher that is then lost.

**Test.** `RunOnHosts.DeclinesCtrlZ`.

**Cost.** Such a job cannot be moved to the background with Ctrl-Z and `bg`.
