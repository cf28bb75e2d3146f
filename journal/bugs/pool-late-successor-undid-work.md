# A rank that came back late from a planned departure undid finished work

**Found.** By model-made tests of drains, and by a model-made random history.

**Showed.** A rank left at a save, and its next process was slow: the program took long to reach
`join`, the host was added during the drain, or it had to reboot. The job worked on without the
rank. Its `join` then ended the view with no notice, and up to 200 steps were done again.

**Cause.** The rank stayed open, so its process entered as a crash's replacement does. With only
`--min-ranks`, no view waited for a successor at all.

**Fix.** While a view that began without such a rank is whole, its process asks the plan for a save,
and enters after that. See [the decision](../a-late-rank-asks-for-a-save.md). On hosts, a view now
waits for an open rank under any recovery.

**Test.** `pool/late_successor_comes_at_a_save` and `pool/restart_returns_at_a_save`.

**Cost.** A late rank idles until the next save. With only `--min-ranks`, a view begins once the
supervisor has left the rank out, which is up to a second after a departure.
