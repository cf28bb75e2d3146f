# A cancel won although a message had passed its receive

**Found.** By the simulator's rule `cancel_takes_later_ones`, in 3 of a million fresh schedules: seeds 940627111 and
940793935, and 950189578 with `--flows`. The million before had not shown it.

**Cause.** When one of a receive's sources is lost, the matcher passes that receive over at once, but fails it only in a later
turn. A cancel in between won. The receive then read `cancelled`, which promises that no later receive took its message,
and a later one had. No byte was wrong or lost, but the program did not learn of the loss from that receive.

**Fix.** A cancel neither takes a receive whose set of sources has an obstacle, nor spreads through one. That receive
fails with the peer's error, as it would have a turn later.

**Test.** `CancelAmongPeers.LosesOnceAMessageHasPassedAReceiveThatIsAboutToFail` failed 20 of 20 runs without the fix, and
passed 20 of 20 with it. The three seeds pass.

**Wrong guesses.** That the latest change to standing receives had brought it in: the two ordinary seeds fail before it too.
Choosing the error when the receive completes would not do, since a cancel that came before the loss has taken later receives along.

**A regression of the fix.** A model-made review saw that a finished collective's cancel of its guard could now lose too, once
the other members had left. A prompt `close` then found the guard open, and revoked the channel for ranks outside the group.
No message passes a guard, so its cancel always wins. `CollectiveFaults.ClosingStraightAfterwardsRevokesNothingWhileADepartureIsBeingReported`
failed 20 of 20 runs before that, and passed 120 of 120 after. My first form of it had all ranks as members, and could not fail.

**Cost.** One look at each set that a cancel reaches. It was not timed.
