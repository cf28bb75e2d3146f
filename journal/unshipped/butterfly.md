# Collectives on a butterfly

Most figures were taken during the attempt in [one-data-path.md](one-data-path.md), whose messaging has not shipped. The collectives have.

## The problem

An LSQR solver ran slower than with MPI, and its allreduce was a part of that. The old one went up a
tree and down again, on workers, and waited for a confirmation in each direction: 8 bytes on two ranks
were four crossings. A large array took a binary tree, whose inner links carry three copies where a
ring's carry 1.75 on eight ranks. At 16 KiB it switched from one to the other, and the time doubled.

Figures marked *quiet* are from an otherwise idle virtual machine of 32 EPYC cores. The others are from
six cores of a busy one, so compare them only within a row. Links are emulated, at 10 Gbit/s unless said.

## The shape

The rule was: the same bits everywhere, rank order for a program's function, any number of members, and
an error, not a hang, when members disagree on the size. The last means that the size may not choose the
first partners.

| Option | Why not |
|---|---|
| Recursive doubling that first folds the ranks beyond a power of two | Two more hops, and for large arrays up to twice a ring's bytes |
| Dissemination, or Träff's circulant graphs | Optimal for any number, but the order of combining differs by member or by block. Rank order would need a second algorithm |
| A ring | The same, and 126 hops on 64 ranks. It was timed: see below |
| Every member sends each block to its owner | One hop, but a connection to everyone |
| **Cut the ranks into near-equal runs, recursively** | Kept |

Each member hears from one member of each other run, and folds the runs from left to right. That needs
no power of anything. The surprise was that slices work on the same shape. Seat the runs' members
alternately, and give seat *i* of *g* the *i*th *g*th of the array. Then a member's slice in a group always
lies within its slice in its run, even when the runs differ in size by one. So it sends exactly a ring's
bytes, and what it receives is within 5% (a test goes through the sizes up to 200). Small and large arrays
then group their operands alike, so the bits do not depend on the size.

| Radix, us for 8 bytes, three runs | 4 ranks of 1 core | 6 of 1 | 12 MiB on 7 ranks at 1 Gbit/s, ms (bound 172) |
|---|---|---|---|
| 2 | 155 to 214 | 261 to 287 | 194 to 204 |
| **4** | 154 to 164 | 222 to 258 | 183 to 189 |

A higher radix was not timed. Seven sends in a row would cost more than the hop that they save.

The price is more messages in all: 12 from each of 256 ranks, where the tree had two. That is free while
every rank has a core. With 256 ranks on six cores, 8 bytes took 304 ms, and the tree 83.

## No confirmation, and still safe to close

A member that has heard from everyone is done, but its own last messages may not have been taken. If it
then closes, an early arrival from it is dropped, and a slower member fails. Two things prevent that:

- A member posts the receives of all rounds before its first send. Nobody can finish before everyone has
  sent, so when anyone finishes, all receives are posted.
- `close` waits for the sends of collectives that have succeeded. They have receives, so that is bounded.
  It must not wait for those of a pending one, whose partners may never come.

The first idea was that `close` already flushes its queue. It does, but a message that was refused, or is
too large to go at once, is only offered, and is lost with the node. A test sets both limits to zero.
The first version also forgot that `close` promises to take at most 6.8 s, and beside a stopped member waited
for its loss. The wait now counts as part of closing, and ends after 6 s.

That wait cannot need a worker, since the only one may be inside `close`. So some completions had to run
on the thread that pushes them, and with that in hand the built-in rounds of up to 16 KiB do too. They work
on a copy, so a slow page of the program's never holds a progress thread. An operation's mutex had to go:
a poster that was pre-empted inside it would have stalled the network. Now a thread that finds the
operation busy leaves its step to the one inside.

One behaviour changed. With one link cut among four ranks, the two that hear from everyone pass the
barrier, rightly, and fail the next.

| Allreduce of 8 bytes, us, *quiet* | 2 ranks | 4 | 8 | 16 |
|---|---|---|---|---|
| Plain pool | 162 | 195 | 317 | 418 |
| Cooperating | 125 | 209 | 317 | 428 |
| Open MPI, spinning | 13 | 32 | 65 | 100 |
| The aim: 1.25 log2(n) hops of 55 us, and a wake-up of 45 | 114 | 182 | 251 | 320 |

That is one run each, and misses the aim by 7 to 42%. On the busy host the old tree took 190 to 290 us on two
ranks and 360 to 410 on four, where this takes 155 to 165 on four, though with newer messaging and another timing loop. A profile has 80% in the kernel, 29% in
waking and switching alone, and no function of the collectives among the first 45. What is left is the
cost of a message: an operation on two ranks is one `sendmsg`, but about ten other system calls, and a
receive whose message came first wakes the progress thread and then a worker.

## Large arrays

| 12 MiB at 1 Gbit/s, ms | 4 ranks | 7 | 8 |
|---|---|---|---|
| A ring's bound | 150 | 172 | 176 |
| A ring written by hand on Landfall, with no arithmetic | 153 to 155 | 183 to 189 | 190 to 217 |
| Segments of 1 MiB | 203 | 254 | 247 |
| Segments of 4 MiB | 167 | 224 | 233 |
| **Segments of 256 KiB** | 160 | 183 to 203 | 206 |

The guess was that larger segments would be better. They are worse, probably because their slices are
pulled, from three members at once, while slices of 64 KiB just go. With those the ring's lead was 0 to 8%
here, and nothing where the cores were the limit (3 ranks at 10 Gbit/s: 28 to 33 against 33; 6 at 3: 78 to 84
against 88), so it was not added as a second algorithm. Eight segments in flight gained nothing over four.

| 16 MiB at 1 Gbit/s, ms, as shipped | 2 ranks | 4 | 6 | 8 |
|---|---|---|---|---|
| A ring's bound | 134 | 201 | 224 | 235 |
| Allreduce, three runs | 143 to 150 | 205 to 206 | 244 to 248 | 252 to 275 |

| The same on 6 ranks of one core, one run | Allreduce | Reduce-scatter | All-gather | Both with uneven blocks |
|---|---|---|---|---|
| Landfall | 269 | 120 | 126 | 142; 136 |
| Open MPI, with its default algorithms | 681 | 165 | 225 | 200; 244 |

At 10 Gbit/s neither comes near the bound on ranks of two cores, which also emulate the links. *Quiet*, 16 MiB
took 39, 45 and 64 ms on 4, 8 and 16 ranks, Open MPI 39, 51 and 57, and the bound is 20 to 25. On 64 ranks at
1 Gbit/s, with segments of 1 MiB as now, it took 395 against a bound of 264.

## Where to switch

| Allreduce, us, *quiet* | 16 KiB | 48 KiB | 64 KiB | 128 KiB | 256 KiB |
|---|---|---|---|---|---|
| 2 ranks: whole; sliced | 142; 354 | 185; 384 | 213; 401 | 344; 496 | 574; 575 |
| 4 ranks | 229; 511 | 336; 579 | 381; 578 | 730; 633 | 1,793; 775 |
| 16 ranks | 571; 1,235 | 899; 1,717 | 1,097; 1,445 | 3,521; 1,574 | 5,075; 1,653 |

The curves cross near 96 KiB, and for two ranks near 256. Those are the limits. The ones for reduce-scatter
and all-gather follow by counting rounds and bytes. On a much slower link the sizes just below a limit are
slower than those just above. As shipped, eight more bytes at the limit changed the time by -13 to -6% for an
allreduce on four ranks, +32% on two, +11% for an all-gather and +27% for a reduce-scatter.

## Naming what differs

Every message of the opening exchange starts with the sender's arguments, counts included. A message that
does not fit its buffer says only that something differs. But in the lowest group with a difference, two
members send to each other, and the smaller message fits. So a member that gets `too_large` keeps quiet,
and the other names the difference. Slices travel beside that exchange to save its hops, and none is
combined before the exchange has passed its level, or a program's function would see foreign bytes.

## Ending a job

A rank that saw a loss, revoked its channel and left was blamed by those that waited for it in a
collective. The log of revocations could already stand for every channel, when full, so `abort` is one more
entry that ends it. It jumps the queue of older entries, since the news of the rank's leaving travels in
heartbeats between them. It closes the node, because a program will exit on its next line. It has a code
of its own, because a program that answers `revoked` with a fresh channel would loop for ever.
