# Blocks after a pause

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

## The problem

Programs compute between their sends. On a 10 Gbit/s link with a round trip of 2 ms, a ping-pong of
1 MiB took 4.4 ms after 20 ms of quiet, and 18 to 20 ms after a second of it.

Linux halves a congestion window for each retransmission timeout that it goes unused. Only the sysctl
`tcp_slow_start_after_idle` turns that off, and it needs root. But the kernel skips the rule for an
algorithm that manages the window itself, which BBR does, and a change of algorithm keeps the window.

## Designs

Milliseconds for a trip of 1 MiB. "Trickle" has a record each way every 50 ms of the pause. The first
row of changes ran on a loaded host, and the others on quiet virtual machines of 8 cores.

| Design | After 20 ms | After a silent pause | After a trickle |
|---|---|---|---|
| None | 4.3 to 5.6 | 12 to 20 | 18, 8.5, 4.9; 12, 7.3, 6.3 |
| BBR from 150 ms after the last large write until the next, on every connection | 5.2 to 6.2 | 5.8 to 9.5 | 11, 19, 7.9 |
| BBR when a head or a chunk follows a pause | 4.6 to 5.8 | 8.6 to 13 | 11, 17, 9.2; 13, 18, 11 |
| BBR for 20 ms at any write that follows a pause, once a connection has carried tiles (**kept**) | 4.0 to 6.3 | 5.4 to 7.3 | 10 to 13, and once 27 |

The kept design takes 1.1 to 1.5 times the warm trip on four machines, where the aim was 1.25.

- **The first change** also slowed blocks of 200 KB after a trickle, from 3.5 ms to between 8 and 14. BBR turns pacing on, and
  that stays on under Reno. Delayed acknowledgements of the records had raised TCP's smoothed round trip, and a trace
  showed a pacing rate of 60 to 90 MB/s for a window that allowed 250. The kept design leaves alone any connection
  that has carried nothing over 256 KiB. One that has, and has then paused in silence, still pays: see the last column.
- **The second** gained only half. The likely cause is that the rank which answers writes an acknowledgement first, and
  loses its window then.

A trip of 8 MiB took 27 to 36 ms with or without a pause, since the launcher's delay limits its rate.

## Rejected by reading the kernel, and not run

- **A small packet every 0.1 s.** The window of a connection that sends little is halved at the same pace.
- **BBR for good.** Every 10 s it may hold a busy connection to four packets for 0.2 s, and records would wait in that.
- **No head after a pause,** so that a warm bulk connection carries the block. It costs a round trip each way, and the
  next block's head meets the cold window instead.
