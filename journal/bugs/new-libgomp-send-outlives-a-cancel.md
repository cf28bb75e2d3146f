# On libgomp, a queued send outlives the cancel that drops the task before it (open)

**Found.** By a model-made test of cancellation, on the release too. The send's task ran with a block that nobody had filled.

**Cause.** OpenMP only says that a cancelled task may be discarded. libgomp discards a queued task unless it has run a
function to copy its variables, and GCC makes one for a task that holds an admission. So the task that fills the block is
dropped, and the send's task is not.

**Fix.** None was built. The post is the program's own call inside that task, so the adapter could only skip the whole body. That
body also destroys the task's variables. A program can revoke the channel before it cancels.

**Test.** `Libgomp.DropsASendWhoseBlockACancelHasLeftUnfilled` is expected to fail.
