# An old keeper put back an entry that the job had gone on without

**Found by** a model-made test of `landfall keeper`.

**How it showed.** A keeper entered a commit and was stopped. Another took over with a different entry at that index. The
first woke while the folder had lost its log, and put back its own. Every keeper then read that, and the ranks got `no_keeper`.

**Cause.** A keeper mended the folder with whatever it had in memory, and never started afresh if it had a folder.

**Fix.** In a job with views, a keeper puts back no entry while its last is unsettled, and writes none to the folder after a
gap. If the ranks have another log and the folder lacks its last entry, it starts afresh.
`keeper/old_keeper_puts_back_its_own_entry` failed before, and holds now. It no longer demands that the entry comes back.

**Wrong guess.** It would do to mend only while a majority is heard. But reports from before the pause arrive after it, and
the keeper had also written a retirement behind the gap.
