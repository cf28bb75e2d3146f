# Running StarPU-MPI programs unchanged

## The problem

Nobody here wrote StarPU-MPI's programs, which makes them a fair test. They count on two things that Landfall
does not give:

- A send finishes with no receive. StarPU-MPI's thread takes any announced message into a temporary handle
  whenever it has some receive pending. So two ranks may both send a handle and then receive into it.
- Only the sender knows a packed layout's size.

## Options

| Design | Verdict |
|---|---|
| The plain adapter underneath: post a receive when the handle is ready | An outline of this ran 11 of 16 examples. It hangs on send-then-receive, and cannot size a packed message |
| Copy small sends, and release the handle at once | Not built. It mends only what MPI's eager limit mends, while StarPU keeps early messages of any size. A call would also report success before any confirmation |
| Posted receives, with offers for whatever comes early | Not built. An offer can sit in the ready queue while its receive is being posted, and that receive then takes the next message |
| Small messages by posted receives and large ones by offers | Not built. A message of the wrong size would wait in the other class, where it should be an error |
| **Every message an offer, matched in the library** | Chosen. One path, with clean errors. It costs one more pass through the ready queue, and a copy for strided handles, since an offer takes one buffer |

An offer carries no user field. A synchronous send could have used a spare bit of the tag, but order holds
only within a tag. So it is announced by an empty message on the same tag, and data of no size sends one byte.

A communicator's channel is a hash of its members, because StarPU-MPI has no collective call in which to agree
on one. Duplicates then collide. Intercepting `MPI_Comm_dup` would miss Fortran, whose bindings call `PMPI`.
Sharing the channel could swap two messages, so duplicates are refused.

## What happened

All 20 of Debian's examples that pass on Open MPI passed at the first attempt. `stencil5_lb` skips itself.
`plu_example_float` and `plu_example_double` do not end on Open MPI either, as the tests run them (four ranks, one
worker each, matrices of 64 to 4,096), and the cause was not looked into. The out-of-core LU asserts on `-check`.

## Speed

It lost to StarPU-MPI's better set-up. On 8 ranks of 4 cores, a matrix of 5,760 took 1.35 to 2 times as long as with a
polling thread on a core of its own, and the gap is widest with small tiles. It beat a polling thread that shares a core by 1.6 to
1.9 times. These runs last only 0.15 to 0.5 s, and Landfall connects inside the timed part. I had guessed that the freed core
would outweigh the extra pass through the ready queue. Not profiled: each message wakes the one callback thread three
times, to post, for the offer and to finish, and it competes with workers that spin on every core.
