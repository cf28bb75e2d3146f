# Five faults in and beside the keeper's latest fixes

**Found.** By [a model-made test](../finds/silences.md) of those fixes, which has the causes.

1. **A short pause let the smaller side of a partition win.** The keeper now blames nobody while a silent rank may return.
   That can put a retirement off by up to 8.7 s.
2. **A restarted late keeper refused replacements.** [That fix](pledges-03-restart-under-a-late-keeper.md) is undone.
3. **A stage started while its ranks gave up.** A founder whose deadline comes after the founding now waits for the roster.
4. **No save after a refused draft.** This is open: [its fix](silences-03-no-save-after-a-refused-draft.md) is undone.
5. **A twin that was refused during a save saves after `finish`.** This is open: [its fix](silences-02-twin-refused-in-a-save.md) is undone.

**Tests.** The scripts of tests/faults/silences. The fixes of 1 and 3 have had no independent test.
