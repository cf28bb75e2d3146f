# `exit(0)` dropped the news that a receive's source had left

**Found** by a model-made test of the manual's caveats.

**How it showed.** A rank left without sending. The other's receive failed with `peer_left`, its callback waited behind long tasks, and
the process called `exit(0)`. Nobody heard of it, and the job gave 0.

**Cause.** That failure counted as a wait that had merely ended, which a program may leave behind.

**Fix.** It is unheard like any other, unless the program has given the receive up by a cancel, or by closing its node. Without that
exception, a program that keeps a spare receive on a queue of its own would fail whenever its peer was the first to close.

**Test.** `exits/exit_drops_a_queued_peer_left`.

**Cost.** Such a program now fails by that race if it exits with its node open, and runs no callback in the next second.
