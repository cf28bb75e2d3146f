# The first fix for crashes behind a pipe missed five forms, and failed one sound job

**Found** by a model-made test of [that fix](failure-behind-a-pipe-gives-0.md).

| How it showed | Cause |
|---|---|
| Status 0 if `TMPDIR` was full, cleaned or private to the rank | The notes were a file there, and no note counted as success |
| Status 0 if each stage had a container, or two overlapped | All of a script's programs shared one record, and a process id was taken as proof of life |
| Status 0 if the rank was later restarted, retired or lost | Earlier programs were judged only for a script that gave 0, and a lost host's notes never came |
| Status 1 for a rank that `exec`s its next stage | Its own process id was taken for a container's |

**Fix.** Ranks inherit a file in memory from their parent, and use the path only if a wrapper has closed that. Each program has a
record of its own, and its start time tells a new image from a new process. An agent reports an earlier program's failure within half a
second, and every ending is judged for those.

The log cannot stand in for the notes. It has each join, but no close of the ranks that end last.

**What remains.** A wrapper that closes the descriptor and also hides the folder hides a crash too.

**Test.** `launcher/crash_without_notes_gives_0`, `next_program_overwrites_a_crash`, `later_restart_hides_an_earlier_crash` and
`exec_of_the_next_stage_fails_the_job`.

**Cost.** A rank has one more descriptor, and its parent 4 KiB for it.

**A regression of this fix,** found by the next model-made test: a record in the file always counted as newer than those in memory. An
earlier program then hid the running one, whose host was not drained. Records are now ordered by the times of their joins.
`launcher/stale_notes_hide_the_solver` shows it.

That test also found that a crash's record was overwritten once 63 programs had given a status. One with a mere status now goes first, so
a script with that many can still hide such a status, but no crash.
