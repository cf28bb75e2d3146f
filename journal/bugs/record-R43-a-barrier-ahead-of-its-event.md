# A collective failed with `peer_lost`, and no peer event matched

**Found** by three crowded runs of `history/random_load`, and again by a crowded run whose records were kept.

**Cause.** The checker dated a loss by its event's entry into the ready queue, and allowed 50 ms. In that record the progress thread
lost the peer at 0 ms, queued a failed barrier at 28 ms, and ended its turn at 82 ms. Only then did it queue the event, with the receives that had failed at 0 ms.
The loss was real, and no order of errors and events is promised.

**Fix.** The checker dates a late event by a transfer that failed with it. The 50 ms stay, and an error with no loss before it still breaks the rule.

**Test.** The kept record breaks the old rule and passes the new one. The planted "peer_lost from a live peer" is still caught.

**Cost.** None.
