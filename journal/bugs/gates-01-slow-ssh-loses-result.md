# A slow connection lost half of a committed result

**Found.** By a model-made test of the launcher's fixes. The host died in the next stage, and the status was
0.

**Cause.** The commit waited only 1 s for the second echo, and in ssh the errors overtake the output. A later
view then excused the loss.

**Fix.** It waits while the output moves, or the connection is silent. Output that a commit has gone ahead
without stays owed, and its loss is never made up for.

**Test.** gates/slow_ssh_loses_committed_result.sh.

**Cost.** A final commit waits for a slow link or reader.
