# A run that was refused the folder saved there later

**Found** by a model-made test of checkpoints.

**Cause.** A save compared the folder's newest entry with the one that its run had restored. After the winner's
`finish`, both were "none" again.

**Fix.** All members remember that another run of their subject has overtaken them, and tell replacements. With
the folder empty, that run's `save`, `finish` and `restore` then fail.

**Tests.** `journals/refused_run_saves_after_finish`, and `ARefusedRunStaysRefusedAfterTheOtherHasFinished`.

**Wrong guesses.** "Once refused, always refused" is too wide. Two first saves at the same moment may both fail,
and then neither run could ever save.

**Cost.** One more small allreduce when `restore` looks at a folder, and one in a failed `save` or `finish`. Not timed.

**Still open.** A twin that never sees the winner's checkpoint has nothing to remember
(`journals/idle_twin_saves_after_finish`). `finish` leaves no entry, so the twin's listings are the same as if it had
been alone. A fix needs a lasting mark in the folder, which is a new layout.

**An attempt.** In [finish-leaves-a-mark.patch](../patches/finish-leaves-a-mark.patch), `finish` makes an empty
`checkpoint-*` file that names its run, before it removes the last checkpoint. A run is refused if it finds no
checkpoint, and a mark that was not there at its first `restore`. Each test ran once:

- The twin's script passes. The groups saves, folders, copies and upgrades have no new failure (3 scripts skipped).
- 15 of the 129 checkpoint tests fail, since they count the folder's entries and find the mark. One of them,
  `ARunSavesNothingOnceAnotherHasFinishedItsWork`, also gets another error than it expects.
- `DefaultSubject.KeepsAnotherProgramOut` failed too, but says nothing: the trial had renamed its program.

It was not shipped. A finished job's folder would never be empty again, so `rmdir` on it would fail.

**No fix leaves the folder as it was.** Take two cases. In one, the twin restores `fresh`, waits alone, and saves. In
the other, a second run saves and finishes during the wait. The runs share only the folder. The twin's `restore` writes
nothing, so the winner has nothing of the twin's to remove. If `finish` leaves no entry, the twin reads the same
entries in both cases, yet its save must succeed in the first and fail in the second. The folder's times cannot
decide, since the user's own files change them too. So a fix must let `finish` leave something, or `restore` write.

A twin that is refused in the middle of a save had [a fix of its own](silences-02-twin-refused-in-a-save.md), which is undone.
