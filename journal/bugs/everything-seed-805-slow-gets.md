# Seed 805 of `whole_record.sh` has gets that take over five timeouts (open)

**Found** by [a model-made search](../finds/everything.md), with `TIMEOUT=0.6 PROFILE=network AT_A_TIME=2 SPAN=20`.
It held in 2 of 2 runs with two on four cores, and failed in 4 of 6 with three. All five alarms were for a `get_all`
with several owners, which ended after 3.0 to 3.9 s. No other rule was broken.

**Cause.** Three were traced. The checker counts from the post, and each get lived through several faults in a row.

| Seconds after the post | Result |
|---|---|
| A split until 1.4, an owner paused from 1.6 to 2.3, corruption at the reader from 2.5 to 3.6 | Success at 3.9, with blocks published at 3.8 |
| Corruption until 1.4, a cut at 1.4, corruption from 1.6 | `peer_lost` at 3.0 |
| A split until 1.0, an owner stopped at 1.5, resets throughout | `peer_lost` at 3.2 |

A `get_all` asks again for all its blocks if one is withdrawn before it has come, so it can miss the gaps between faults.

**Not explained.** Both errors came 1.6 to 1.7 s after the fault that caused them, which is over 5/3 of the timeout.
Other faults overlapped, and the cores were crowded. Neither the library nor the checker was changed.
