# A longer heartbeat delays a notice behind a relay that swallows

**How it showed.** `Relays.ThatSwallowForGoodLeaveNeitherEndWaiting` failed in every run: a receive's error took 8.4 s, where
the simulator allows 8.

**Cause.** The heartbeat had grown from 40 bytes to 48, for the longest timeout. The relay passes 1,500 bytes of each
connection, and now began to swallow just before the notice of the loss. That had to wait for the next connection.

**Fix.** Both timeouts go in milliseconds, so the heartbeat has 40 bytes again.

**What is left.** A relay that passes another number of bytes can still strike at that moment, and cost the same 0.9 s. That is
within the promised 10 s.
