# The Slurm recipe died of a signal, and restarted ranks after SIGTERM

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** `scancel --batch --signal=USR1` killed the job. `scancel --signal=TERM` had some ranks
started again.

**Cause.** The batch shell had no traps. A task's shell may get its signal after the program has died of it.

**Fix.** The batch shell passes signals on. A task is not restarted after death by SIGTERM, and otherwise only
after a second in which its shell may hear.

**Test.** `a_signal_to_the_batch_script_reaches_the_ranks` and `nothing_is_restarted_after_sigterm` in
`tests/slurm/run`. They were seen to fail on the released code.

**Cost.** A restart comes a second later. A signal for both the script and the step may arrive more than once.

**What stays.** A model-made test on a real Slurm found that `scancel --full` with SIGTERM, SIGHUP or SIGQUIT ends the ranks with SIGKILL. It signals every process of the batch step, and `srun`
takes those three as an order to kill. `srun` handles them itself, so the recipe cannot have it ignore them. Moving it out of the job's reach would leave it behind when the job ends, and does not work where Slurm
tracks processes by control group. `sigterm_to_every_process_leaves_the_ranks_time_to_save` shows it.
