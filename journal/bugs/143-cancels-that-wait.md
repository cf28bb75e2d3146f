# A cancel held up other operations

**Found.** By model-made tests of threads and messages.

**Cause.** There were three causes. All cancelled sends of a node completed through one queue, which
stopped at a buffer in a page fault. A receiver never said that a cancel had lost, so the sender
wrote nothing on that tag until an open offer was decided. And a cancelled receive lined up behind
the matched ones of its tag.

**Fix.** A cancelled operation never had a message, so it completes as soon as its own buffer is
free. The receiver answers a cancel that has lost. The drain that outlasted `close` is in [the entry
on deferred posts](105-drain-and-deferred-posts.md).

**Test.** `SlowSend.ThatIsCancelledHoldsUpNoOtherCancel`,
`Offers.ACancelThatLosesToOneHoldsUpNoLaterSend` and `Offers.HoldUpNoCancelledReceive` failed on the
released library.

**Wrong guesses.** Answering "lost" whenever the message is not an early arrival is wrong: an
earlier cancel may have just removed it. The receiver answers only for a message that it finds
matched.

**Cost.** A `confirm` with the code `cancelled` has a second meaning on the wire. Cancelled
operations of one tag may complete in any order.
