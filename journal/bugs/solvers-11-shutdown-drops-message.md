# The shutdown dropped a message that had no receive

**Found.** By a model-made test of solvers: [find 11](../finds/solvers.md).

**Cause.** Nothing looked at the early messages. A receive with no send hung the shutdown, where StarPU-MPI fails.

**Fix.** Both end the process with the cause. StarPU-MPI reads a communicator only while a receive waits, so it never sees a
message that follows the last receive. Such a message is only logged.

**Test.** `StarPuMpi.forgotten_first_receive`, `StarPuMpi.forgotten_send` and `solvers/shutdown_drops_early_message`.

**Wrong guesses.** Failing over every message would break `StarPuMpi.forgotten_last_receive`, which passes on Debian's build.
The first fix compared the messages of all senders, which MPI does not order, and failed `graphs/spare_result_fails_the_shutdown`.

**Cost.** One lookup for each receive while other messages are early.
