# The cost of a record

## How we knew

The seismic graph on 8 ranks of 4 cores ran at 1.64 times its bound. A profile put almost none of that
in tiles. It moves 400,000 records, and messaging took about 50 CPU-us for each: `sendmsg` with the
emulated link inside it, an interrupt to the other core, two context switches, `epoll_wait`, `recvmsg`.
Landfall's own code was under a quarter of the control thread. So the thing to cut is packets and
wake-ups, not instructions.

## Confirmations

Sent alone, a confirmation doubles the packets. Delaying it is Nagle's problem over again.

1. **The receiver guesses,** as TCP's delayed ACK does: wait after eight confirmations in a row could
   have ridden, and double that number after each wasted wait. With seven peers and random gaps, 3% of
   waits were bound to be wasted, which is enough to switch it off.
2. **An option on each send** would be exact, but a default has to do well. Not built.
3. **The sender says,** from whether its application keeps posting without waiting: `Patience`. Chosen.
   Afterwards 51,000 writes carried only control frames, beside 400,000 records.

## Wake-ups

With every worker busy and more tasks ready, a record noticed 200 us later delays nothing. Only the
scheduler knows that, hence `ReadyQueue::has_backlog`. The control thread then sleeps between turns
instead of being woken for each packet and each post, as a network card moderates its interrupts.
On an overloaded host, where only CPU time could be trusted, messaging on the seismic graph fell from
about 27 to 17 CPU-seconds. The median record went from 80 to between 200 and 270 us. `trade-offs.md`
has quiet runs.
