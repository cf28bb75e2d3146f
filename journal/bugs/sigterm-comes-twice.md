# Each rank got SIGTERM two or three times

**Found** by a model-made test of what real hosts do, under Slurm. The same held for a local job whose service was stopped.

**How it showed.** A program saved on SIGTERM, and stopped at once on a second one. After a plain `scancel`, no rank of 36 saved.

**Cause.** Slurm signals the step and the batch script together. The supervisor's order to pass its own on went past the witness, and
only Slurm's agents had one.

**Fix.** Every parent of ranks has a witness, and remembers when each rank has had SIGTERM. It sends none within a second of that, and
under Slurm never a second one.

**Test.** `slurm/cancel_sends_sigterm_twice` and `launcher/rank_gets_one_sigterm_twice`. `pool/obliging_ranks_give_0` now waits before
its second signal.

**Cost.** A SIGTERM for the launcher alone reaches the ranks 0.25 s later, or under Slurm 0.75 s.
