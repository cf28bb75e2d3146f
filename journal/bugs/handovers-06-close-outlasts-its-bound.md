# A `close` that hands copies over can outlast its 6.8 s (open)

**Found** by a model-made attempt to break the handover: 7.4 to 7.6 s with stopped peers.

**Cause.** The leaver waits until a stopped member is lost, and only then asks the next and sends its
images. Large images take longer still.

**Fix.** None yet. To give up at the bound would leave with the last copy of a confirmed checkpoint.

**Wrong guesses.** That the stopped members time out one after another. With a receive on each, so
that all time out together, `close` still took 7.3 s with 16 of 32 ranks stopped.

**Test.** `close_waits_for_stopped_ranks.sh`, marked as a known issue.
