# Two hiccups a few seconds apart lose a peer on a long path

**Found** by a model-made test of distances. It is open.

**Cause.** An attempt takes four or five round trips, and only its last carries the message. If the path works only between two such moments, every attempt
fails, as it would in an outage.

**Attempt.** We took it for a regression by `has_failed_twice`. It is neither. These are the peers lost in the same 3,000 simulated runs of two ranks, with
hiccups of 1 to 4.9 s that are 1 to 3.5 s apart, and round trips of 0.02 to 1 s. A hiccup cuts, rejects, or drops or damages large packets. A fifth have only one.

| Code | Records | Tiles |
|---|---|---|
| c8457b1c | 121 | 159 |
| Now | 102 | 130 |
| Without `has_failed_twice` | 102 | 130 |

Without that rule, a record's error at 0.8 s takes 11.3 s instead of 9.5, so it stays. Attempts fall at other moments than in c8457b1c: 24 runs lose a peer
only now, and 72 only there. Records are lost from a round trip of 0.4 s, and tiles from 0.1 s. Two runs lost a peer to a single hiccup, at 0.8 and 1 s.

**One cut.** On a round trip of 1.8 s, a cut of 4.6 s that resets the connection leaves no cure. A new one is answered three round trips after the cut has
healed, which is at 10 s, and by then a lasting cut must have given its error. A silent cut may be outlived by TCP's own next try, if that comes in time.

**Tests.** `FalseLoss.NotFromTwoHiccupsOfARecordOnALongPath` and `distances/one_short_cut_on_a_long_path`, which are expected to fail.
