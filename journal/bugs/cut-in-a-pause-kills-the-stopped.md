# One lost host during a pause has all other ranks killed

**Found by** a model-made test of whole jobs under random faults.

**How it showed.** All ranks of a job with `--restart` were stopped, and one host was cut off for 14 s. The supervisor killed the ranks of the
four healthy hosts, and the checkpoint in memory was lost.

**Cause.** It spared a job only if all its ranks were known to be stopped, and took a rank on a silent host for one that runs. A restart that
waited in `join` counted as running too. If that restart gave up, the rest were killed as the only ones left.

**Fix.** A stopped rank is killed only while a member is known to run: its agent is heard, and it is in the newest view. If only stopped ranks
are left, they are killed only in a job with no checkpoint to lose. Those with [the last copies](../the-last-copies.md) get 30 s more.

**Tests.** `keeper/cut_in_a_pause_kills_the_stopped`, `keeper/crash_in_a_pause_kills_the_stopped` and `keeper/stopped_partners_lose_the_checkpoint`.

**Cost.** A job that has committed, and ends without `finish`, waits for a last rank that is stopped.
