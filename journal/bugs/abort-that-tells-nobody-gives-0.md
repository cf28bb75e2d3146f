# `landfall abort` gave 0 although the job ran on

**Found** by a model-made test of the operator's tools, in two forms. A job with no keeper was aborted from behind a firewall. And a job of 0.5
was aborted with the command of 0.6, whose entry then broke that job's keeper, so that it saved nothing more.

**Cause.** The command wrote its entry and dropped the outcome of every call.

**Fix.** It first calls a few ranks. If none answers and something foreign does, it writes nothing and says so. Afterwards it fails if a rank
may still run, unless a keeper or launcher goes on trying.

The first form of this fix looked for the keeper's file in a way that throws if the launcher has removed the folder by then. That failed
`guide/troubleshooting` once, and has no test of its own.

**Tests.** `keeper/abort_that_reaches_nobody_gives_0` and `keeper/abort_of_an_older_release_breaks_its_log` failed before. The second needs
the command of an earlier release.
