# After an outage, the last hosts to return are retired with the last copies

**Found by** model-made tests of whole jobs under random faults, and of [an old lead](tests-cut-of-64-hosts-lasts-too-long.md).

**How it showed.** The network was out for 14 s, and two of six hosts got it back 3.5 s after the rest. Both were retired, and `restore` gave
`bad_checkpoint`. So it was after 29 s and 35 s.

**Cause.** An outage often brings in a new keeper, which had seen no silence and so gave no time to return. The old one gave 4 s. At 34 s the
agents and the supervisor also gave each other up, although all hosts had shared most of that silence.

**Fix.** [The holders of the last copies](../the-last-copies.md) get 30 s more, from when the keeper has a majority again. Any keeper learns of
an outage from the sessions that ranks report as broken, and gives other latecomers 8.7 s from its end. The supervisor begins its 34 s anew when
most hosts are back, and an agent whose ranks use checkpoints waits twice that long.

**Tests.** `keeper/late_hosts_lose_the_checkpoint`, the heavy `keeper/hosts_after_a_long_outage_lose_the_checkpoint`, and `LateRanks`.

**Cost.** A host that never returns from an outage is given up later by as much.
