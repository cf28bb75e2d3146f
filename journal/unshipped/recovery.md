# Recovery as a library call, and replacing ranks that hang

## The problem

A wave propagator written from the docs came back from a killed rank, but only by copying 110 lines of
concurrent code out of the tomography example. That code numbered its channels by the sum of all ranks'
generations, so it could move on only after a restart. A rank that froze was lost and never replaced, and one that woke
was never readmitted. The others timed out, and spent the launcher's ten restarts on a job that no longer existed.

## What ULFM and Fenix do

From Open MPI's ULFM pages, the MPI Forum's slides on it, and Fenix's pages on process and data recovery:

| There | Here |
|---|---|
| ULFM has `revoke`, `agree` and `shrink`, and leaves the recipe to the program | `revoke` existed. The recipe is what users lacked, so that is the call |
| `agree` and `shrink` carry on through failures, and cannot be interrupted. Fenix warns that ranks which start them in different orders deadlock | The agreement is an ordinary reduction, which may fail and is then tried again. That is enough because the job never shrinks: nothing can go on until every rank is back |
| Fenix fills holes from spare ranks, and jumps back to `Fenix_Init` with `longjmp`. For C++ it advises an exception | The launcher starts the replacement, and the work is a function that is called again |
| Fenix stores and then commits, and keeps copies in partners' memory | `save` and then `commit`, on files. Copies in memory could be another `CheckpointStore` |
| A failed process never comes back | A lost rank may wake, and a link may heal |

## Agreeing on a fresh channel

| Option | Outcome |
|---|---|
| The sum of the generations | A cut or a pause raises no generation |
| Rank 0 collects every rank's highest number, and answers with a higher one | Not built. It needs a connection from every rank, and rules for answers to an earlier round or an earlier process |
| The first channel that nobody has revoked | Chosen |

Revocations already reach every rank, and a replacement gets the whole list. So they are a replicated counter that only rises,
and recovery needed no new message and no change to the protocol. A rank that is behind posts on an old channel, and its
operation fails when the news comes. The one rule to add was to enter an epoch only with a session to every peer. Without
it, each try would fail at once and burn a channel.

Peer events run on workers in any order, so they only wake the loop. The truth is a fresh snapshot.

**The end is the hard part.** The last barrier can succeed on one rank and fail on another, which would then wait for ranks that
have gone. A rank that leaves may also have left because of an error. So whoever passes that barrier revokes one more
channel, which means "done". The limit on revoked channels revokes that one too, so the reason is checked.

**Checkpoints.** Each round of a reduction takes the lowest of the ranks' newest ids under a bound, so there is no limit on
their number. Later checkpoints are removed before a barrier, since a program that is not deterministic must not
mix two attempts' files. The first draft would have wiped a week's work on all ranks if one replacement had
come up without its mount. Now a rank with two checkpoints proves that one was committed, and the call refuses.

## Who ends a rank that hangs

| Option | Outcome |
|---|---|
| Survivors report their losses to the launcher | A loss is mutual, so one bad link accuses two healthy ranks, and their replacements again |
| Each rank sends the launcher heartbeats | A second failure detector, with a second timeout to raise under a debugger, and a new channel through ssh |
| The launcher runs `landfall status`, and ends a rank that is both lost and silent | Chosen. It needs nothing new in the ranks |

Surveys are counted and not timed, so a launcher that was suspended condemns nobody. A replacement is silent until it calls
`join`, which may follow a long start-up, so it gets two minutes unless it is seen to be stopped.

A replacement behind a cut fails to join after `peer_timeout`, so a cut of a minute used to cost every restart. Such tries are
now free, for ten minutes. A program that crashes at once is gone before a survey sees it outside the job, and still pays. The first rule also
required that the job had lost the rank. But the replacement gives up after 6 s, and the loss takes 7.7, so the first try was still charged.

## The soak test

The job runs until a file tells it to stop, and the clean run then takes as many steps. That needs no calibration, and since the
bits do not depend on the partition, the clean run is one rank and shares no message with the run under test. The walls reflect and
nothing is damped, so one wrong value would never fade.

The script first waited for one checkpoint after each fault. Some came 0.1 s later: they had been under way when the fault struck.
It waits for two.

With 8 of 16 ranks frozen at once, the next checkpoints took 38 s, against 18 for one rank. The first loss revoked the attempt, after which
nobody awaited the other frozen ranks, so they were found only once the first had been replaced. A rank that waits in a recovery
now awaits every peer. `Node::watch` would do that too, but for good, and a large job would then probe all hosts while healthy.
That brought the worst of 19 such faults to 26 s.
