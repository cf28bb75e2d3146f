# A job that had resumed could fail although its work was done

**Found** by a model-made test over a real sshd. All ranks were killed, and the job resumed. A later restart
could not reach its host, and the other ranks finished without it. The job gave 255, where one that had never
resumed gives 0. The resume had also taken eight of the ten restarts, and not one.

**Cause.** A resume is a named stage, and the supervisor takes a name to mean that a script may have more
to do. So it waited for the latecomer. It also ended the other ranks if one was killed after the final commit.
Ranks that die together are seen one by one, and each but the last was charged a restart of its own.

**Fix.** A resume counts as part of a script only if the job's first stage does. It gives back the restarts
that were spent in the view that it ends.

**Test.** `tests/faults/launcher/resumed_job_fails_for_a_latecomer.sh`, and
`RestartBudget.GivesAResumeOnlyTheRestartsOfItsView`.
