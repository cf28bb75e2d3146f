# Ctrl-C on `--detach` left the job running, in silence

**Found.** By a model-made test of a campaign. The command gave 130 and no word, and the job went on
to save.

**Cause.** The job is on its own before it has joined, and no signal was handled.

**Fix.** The command says that the job may be running, and how to end it. It does not end the job,
since no command can reach one before its join.

**Test.** launcher/interrupted_detach_says_so.sh.

**Cost.** None.
