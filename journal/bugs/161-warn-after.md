# One long-lived receive silenced `warn_after`

**Found.** By model-made tests of the operator's tools and by the checked random history.

**Cause.** Only the oldest pending operation was looked at.

**Fix.** Each operation is looked at once, when it comes of age. Two sends and two receives are
explained in each period, so receives that are posted far ahead cannot hide a send.

**Test.** `Log.ExplainsASendBehindReceivesThatAreMeantToStay` failed on the released library.

**Cost.** Up to four lines in a period, where there was one.
