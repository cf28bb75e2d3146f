# A job's next program joined the one before (fixed in part)

**Found by.** A model-made test of restarts and replacements, on real processes.

**How it showed.** Under `srun bash -c './a; ./b'`, a rank that finished `a` early started `b`, which joined `a` as
that rank's replacement.

**Cause.** Both have the step's id, and any process with the id took the place of a rank that had ended.

**Fix.** A process is no replacement if its program has another name than the rank's last process, or if a launcher
is known to have started it as the rank's first: `srun` or `mpirun` with the step's own id, or `run --hosts`. It keeps
gathering until the earlier job has ended. In a job folder, which serves one job, another program is refused.
`LANDFALL_RESTARTED=1` overrides both. The name travels as 16 bits of the member's `life`.

**Test.** `NextProgram.*` and `RemoteRank.OfTheNextProgramWaitsForTheOneBeforeToEnd`. They fail without the fix.

**What the first fix missed.** A model-made test found that a restart's script passed the launcher's variables on to its
next program. They now have a value of their own, so that the user's still count, and serve for one `join`, and never for another program's job
(`RemoteRank.OfTheNextProgramWaitsAfterARestartToo`).

The same test found that a script which failed between two programs was told that its job had ended, and that one which
failed in the second brought the first into that job. A rank now reports a checksum of its command line with each `join`,
and a restart is told which commands have started and which it has gone past (`RemoteRank.ThatFails*Program*`).

**The same program, run twice.** Its launcher knows better than the process does. `landfall run` and the Slurm recipe name a file in the job
folder, and make it before each restart. Without that file a process is no replacement, and a `join` removes it. The variable holds the folder and the rank, so it says nothing to a
child of another job. A run also carries 23 bits of the launch that began it: a random text under `run --hosts`, or the step of an `srun` or
`mpirun` that starts every rank. A process of another such launch is no replacement, whatever id the user gave both. The tests are
`NextRun.InARanksScript*`, `OfASecondLauncher*` and `InAnotherSlurmStep*`, and `a_second_run_does_not_join_the_first` on a real Slurm.

**What stays.** A second run by hand, or by the user's own script inside one `srun` step, with an id or folder that the user gave both. Take a job whose
rank 1 has ended. In one execution the user starts the same command to replace it, as the release's manual says. In the other the same command is rank 1 of
a second run, whose other ranks have yet to start. The process has the same arguments, environment, files and answers in both, and those ranks may be late by any time.
So a rule either admits both, or refuses every replacement that does not announce itself. `NextRun.ByHand*` shows it.

**Other options.** Requiring `LANDFALL_RESTARTED=1` of every replacement closes that too, but breaks every restart
script and each copy of the Slurm recipe. Their users would lose a job to its first crash, to be guarded against an id that the
manual tells them not to reuse. Requiring it only where the rank closed breaks them for a program that
fails by an exception, since that closes its node. Comparing arguments refuses a replacement that has `--resume`.
[A launcher's restarts](new-restarted-script-in-the-wrong-program.md) are held to that all the same, since the release's manual gives them the same command line. It asks no such thing
of a replacement by hand, and a second run of one command would still get in. Nor does it help to record that the rank exited with 0: the manual lets a rank that has left be replaced,
and a rank that died leaves no record.

**Cost.** A restart loop of the user's own inside such a step, `landfall run` or the recipe must set `LANDFALL_RESTARTED=1`. So must a replacement
under another name. Two names in 65,536 look alike.
