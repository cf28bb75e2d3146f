# After 64 rounds, a restart that repeated a finished one met a later round

**Found by.** A model-made test of the launcher, on real processes, after one kill in round 72 of a loop under `run --hosts --restart`.

**How it showed.** The restart ran round 70 again and took the messages of round 72. In the first 64 rounds the same script was refused.

**Cause.** The notes on finished commands went on the `ssh` command line, so only the first 64 were kept.

**Fix.** A restart's notes come on the keeper's standard input, and none is dropped.

**Test.** `RestartedScript.ThatRepeatsARoundOfALongLoopDoesNotMeetTheOthersInTheirNext` fails without the fix.

**Not taken.** Keeping the latest ones, and refusing every unknown command beyond that. It would refuse correct restarts in long loops.

**Cost.** A restart makes an empty file on its host for each different command that its rank has finished.
