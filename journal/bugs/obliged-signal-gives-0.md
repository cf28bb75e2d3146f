# A job that a signal had cut short gave status 0

**Found** by model-made tests of a campaign and of suspected wrong answers. It was known for the launcher's own signal:
see [the first fix](obliging-ranks-give-status-0.md), which left that to the program.

**How it showed.** The ranks saved and exited with 0 on SIGTERM, and the job gave 0 at step 4 of 1,000. So it did when one host was
shut down, when all agents had the signal before the first view, and at Slurm's time limit.

**Cause.** Only a pool that was closing made a job count as cut short. An agent did not report that its rank had been signalled.

**Fix.** An ending carries the signal that its process had, from its parent or, as a witness process shows, directly. Such an ending
counts until a view begins without it, or the final commit is made. If the others do go on, the rank is replaced as if it had died.

**Test.** `launcher/obliged_signal_gives_0`, `launcher/obliging_rank_is_not_replaced`, and rows of `JobStatus`.

**Cost.** Saving and exiting with 0 on SIGTERM gives 143. Each agent has one more idle process.
