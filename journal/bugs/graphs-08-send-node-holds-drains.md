# A SendNode's delivered send held drains until a worker was free

**Found** by a model-made test of the adapters' last fixes.

**Cause.** Each send took a hold, which its callback ended. A close then failed the drain, and `block_on` in a full arena hung.

**Fix.** The hold is dormant. The ledger opens it, in the send's place, only when the send fails.

**Test.** `graphs/close_fails_drain_of_delivered_send` and `graphs/callbacks_drain_behind_send_node_hangs`.

**Wrong guesses.** Ending the hold in an `at_once` callback. That takes effect a turn later, which may be after the close.

**Cost.** A send that succeeds posts two commands fewer. Not timed.
