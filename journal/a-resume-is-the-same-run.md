# A resume is the same run

**The problem.** A job that loses all its ranks goes on as a new stage, since a replacement needs living ranks to join. That stage knew
nothing that the job had confirmed. So it [started afresh, or took back a lost folder](bugs/resume-forgets-its-run.md).

**Chosen.** Each process of a resume is a restart, and so reads the whole log in `join` anyway. It takes three things from there: the
first stage's run, the number of views so far and the last commit. `Protocol::enter` uses that commit where the view has none. A seal
names its writer as the run plus all views so far, so a resume knows a checkpoint that was published and never committed for its own.
No entry, message or file changes its layout.

That leaves a run with no commit, which may have restored a checkpoint or been refused. So the first `restore` commits what it found,
under the number 0. The log does not say whether the run has since tried to save. Its members know, and if none of them is left, it
counts as having tried. That refuses one harmless case: a run that only reads a running job's folder, loses all its ranks, and finds a
later checkpoint.

**Not taken,** all from reasoning and not from trials.

| Option | Why not |
|---|---|
| A note to the launcher that forbids a resume after `bad_checkpoint` | It misses a run that crashes before it is refused, and a view that has only replacements |
| The keeper or the root copies the commit into the new stage | The root may die between the two entries, and the run's number would need a new format too |
| Each founder's first entry carries it | Founders make that entry themselves, so it would have to travel with the roster |
| A second commit before the first save | A view's commits need rising numbers, and a fresh run has only 0 below its first save |
