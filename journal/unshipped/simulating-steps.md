# Simulating steps and single connections

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

Two things were out of the [simulator's](../simulation.md) sight. Two hangs in 0.2.0 came from one firewall rule each, and
neither the simulator nor `landfall chaos` had found them. And the new data path lets several threads be in the middle
of I/O at once, while the simulator ran each turn to its end.

## Faults of single connections

All lasting faults struck a whole path, so heartbeats stopped with the data and the failure detector ended every wait.
A hang needs the heartbeats to go on. A firewall now picks connections by who dialled, their age, their purpose and how
far their handshake has come.

**The rule was the hard part.** A cut dooms an operation, so an error can be demanded. A firewall may doom nothing.

| Tried or considered | Why not |
|---|---|
| Leave it to `no_hang` | That is checked only after the faults have ended, and by then the hang has healed |
| Any completion between the pair is progress | In the hang that was seen, records went on passing beside the stuck tile |
| Bytes read on any connection are progress | The same bytes, sent again after each reset, would count for ever |
| A lasting delay on one connection | With a window of 256 B the transfer is slow but alive, and needs a model of its rate. One late packet shows the same faults |

`stall_deadline` takes a send and a receive that could match. Progress is a message of the same class completing, one ahead
on the tag being decided, or a receive's buffer holding more bytes than 0.25 s before.

On 0.2.0, 522 of 40,000 schedules failed. Mending the dial that connects and hears nothing left 299, and mending the
blocked port 19 fewer. So the two known hangs were under half of their kind, which argued for one deadline in place of more patches.

A wrong guess: three tiles in a row were thought to be enough for the blocked port. The script passed until two of them
overlapped, since only that leaves the idle spare connection that was taken for a working one. Schedules with
firewalls therefore have tiles one time in 12, not one in 100.

In `landfall chaos`, two runs of 60 s on 6 ranks found nothing in 0.2.0: busy pairs have all the connections that they need.
On 12 ranks, where some pairs meet rarely, the first two runs of 90 s each showed a stall of 12 to 13.5 s, which ended
only with its firewall.

## Threads

A delay before a step and one after it need only callbacks. But abandonment matters most when a thread is *inside* a copy
or a system call, with part of its list done. That needs a second stack.

| Option | Result |
|---|---|
| Run the world from inside the step, as stalled movers do | Stalls end in reverse order, and a page fault of 12 s would hold up every other fault. Not built |
| A real thread for each held step, passing a baton | No sanitizer annotations, and 1.1 s for 300 schedules on one core. But 7.4 s on a loaded host with several, since each hand-over waits for a core |
| `swapcontext`, with annotations | 12,000 schedules in 33 s of CPU, level with no threads. Chosen |

The library has no hook in its copies, and should not pay for one. The linker's `--wrap` puts the simulator in front of the three
functions that touch a buffer. The same place checks that none is called under the lock.

### What it found

- **A replacement was acknowledged while the old process's last message was being pushed.** A receive is settled when its
  push is claimed. Another thread could then answer the fence, and the message entered the ready queue after the
  replacement's `join` had returned: 6 of 15,000 schedules. The fence is now told `busy` until that push is over.
- **One cancelled send in a page fault held up every other cancelled send,** to any peer, since all waited in one line.
  The first rules missed it, as they missed a planted bug that kept a whole abandoned write pinned: both cost seconds, and
  break a deadline only if a peer fails meanwhile. `held_apart` was added for the planted bug, and found the real one
  in 2 of 20,000 schedules.

So few races were a surprise, so each rule of abandonment was broken on purpose. That also showed a fault in
`tests/sim/planted/run`: while a few of its 20,000 seeds fail with nothing planted, every bug counts as caught. It now ignores those seeds.

### Where the history had to change

- A process can be paused between the check of a lease and the push. No design can close that, since the pause may come
  inside the program's own `push`. It was always so, and the old simulator hid it by making a turn atomic. A lease is now
  judged at the moment when the push is claimed. An acknowledged fence is still judged at the moment of the push.
- A post between a readmission and its event belongs to the new session, and the history put it in the old one (10 of
  15,000). The simulated program now waits with such a post. The rule is unchanged.
- A rank that gets a core once in 0.7 s lost a whole gap at every delayed step, which no real scheduler does. Schedules
  with such a rank have no delays in steps, as they have no short reads.

## The two history checkers stay apart

Feeding the simulator's history to the judge of `landfall chaos` would delete nothing. That judge keeps ranks in 64 bits, so large
schedules would still need their own rules. It takes each operation's expected outcome from the workload's plan, which a random schedule
lacks. And it sees neither a fence's acknowledgement nor the bytes of a pending receive, so its `old_incarnation` and
`stall_deadline` are weaker. One checker needs a new record format first. That was not attempted.

## The old path beside the new

Both ran the same generators of faults and work, with short turns meeting every other fault, which the tree does not yet do by default.
The seeds start at 900000000, 910000000 and 920000000. Held threads exist only on the new path.

| Schedules | Rule | 0.2.0 | New path |
|---|---|---|---|
| 100,000 ordinary | `error_deadline` | 44 | 37 |
| | `healthy_pair` | 15 | 14 |
| 100,000 with `--connections` | `stall_deadline` | 1,200 | 151 |
| | `error_deadline` | 46 | 24 |
| | `healthy_pair` | 17 | 16 |
| 60 large | Any | 0 | 0 |

One more seed in each set broke `held_apart`, wrongly: the held receive had accepted an offer, and so stood ahead of receives
that were posted earlier. The rule now goes by the order of the messages.

Of the 151, 75 have a starved rank (the longest stall was 45 s) and 73 have none (13.7 s). The other 3 are on the link of 2,500 B/s,
where the rule cannot see an inline message that has partly arrived. Between the two runs the rule stopped pairing a send with a
later session's receive, so a few of the 1,200 are false.

The first run of the new path had 161, among them a hang. A path passes only the start of each connection, and the receiver has no room. Each
repair then carries either the probes or the requests for them, so the ends owe bytes in turn, 0.6 s apart. A lull of 0.5 s ended
a wait, so neither deadline ever ran out. A lull must now last 1.5 s. Seven seeds showed it (910029906, 910087343), and two attempts at
a script did not, so no test guards it yet.
