# A program that crashed behind `| tee` gave status 0

**Found** by a model-made test of a new user's campaign.

**How it showed.** All three ranks died of SIGSEGV behind `tee`, and the job gave 0 with no result. With one crash, that rank was not
restarted. The launcher said nothing.

**Cause.** The launcher judged a rank by its child's exit code alone. The program's notes already said that it had joined and had not
exited with 0, but nobody compared them.

**Fix.** The parent makes each ending from both (`Ending::of_child`). The notes now hold the program's status and the failures of a
script's earlier programs, a job of one writes them too, and a parent remembers them if a cleaner takes the file. The choices are in
[the status](../the-status.md).

At first, a later view without the rank made up for an earlier program's crash even in a job with no recovery option. The test then
failed by chance, whenever the crash broke the other rank's last barrier.

**Test.** `launcher/failure_behind_a_pipe_gives_0`, and rows of `JobStatus`.

**Cost.** `_exit(0)` behind a wrapper fails, since it looks like a crash. Several of the launcher's own tests did that.
