# ThreadSanitizer reported races in a correct program with shards or urgent channels

**Symptom.** A program built with `-fsanitize=thread` against an ordinary Landfall ended with status 66. With an urgent channel there was a report on the lane's
lock. With shards there were dozens, in Landfall's buffers and descriptors and in the program's own callbacks.

**Cause.** The sanitizer does not see the atomics of a library that is built without it, so each lock-free hand-over has to be announced. Three were not: the
publication of the urgent lane, a shard's seat, and the shards' pollers, which a posting thread finds by a slice's owner. None was a real race. No test had run
either feature in such a program.

**Fix.** All three are announced. Peers that are made on first use gave no report.

**Tests.** `ThreadSanitizer.ReportsNothingOnUrgentChannels` and `ReportsNothingWithShards`. Their program failed before, with shards and without.
