# Two short outages ended every rank while the launcher's output was unread

**Found.** By [a model-made test of the launcher's fixes](../finds/leftovers.md). It came with the
hosts' own deadline.

**Cause.** A rank whose pipe is full never counts as silent, so its host was not probed. The pulses
waited in TCP's backoff, and the host's deadline passed.

**Fix.** The host of a rank whose pipe has been full for a third of the deadline is probed too.

**Test.** `leftovers/unread_output_makes_outage_fatal` failed 3 of 3, and now holds 20 of 20.

**Left open.** Unanswered probes do not yet condemn such a rank (leftovers 3). A rank that has ended
gives no answer either, and its last output must not be lost.

**Cost.** One login for each host every 10 s, while output is unread.
