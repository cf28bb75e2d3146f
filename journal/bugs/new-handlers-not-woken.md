# Handlers with room waited for a tick, and two outcomes were wrong

**Found.** All four by a model-made test of histories.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With the early budget full and one offer kept open, the others came 15 to a tick | The handler was woken only when it held no offer | It is woken when it is back at the fewest that it has held of late | `OpenOffer.HoldsUpNoOthersUnderALongTimeoutAndAFullBudget` |
| A small message waited for a tick after the large one ahead of it was cancelled | Only a release woke a subscription | So does any arrival that goes | `Subscriptions.TakeWhatWaitedBehindACancelledMessageUnderALongTimeout` |
| A drain succeeded after a second subscription, which had no callback, was refused | Drains pass over the endings of handlers | That refusal is noted like any other | `ADrain.CarriesTheRefusalOfASecondSubscriptionButNotTheEndOfTheFirst` |
| A mock peer's confirmation with code 200 gave that code, and `not_delivered` | The code was passed on unchecked | It loses the peer, and the delivery is unknown | `Frames.OfWellSealedNonsenseLeaveAnEngineSound` |

**Wrong guesses.** Waking the offer handler at every decision has each refused sender probe all its tags each time.
Dropping the senseless frame as corrupt would hang its send, since the frame has been counted and is not sent again.

**Cost.** None measured.
