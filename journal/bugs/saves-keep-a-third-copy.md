# A checkpoint in memory cost a rank one more copy than the manual said

**Found by** a model-made measurement of saves with 1 GiB a rank.

**How it showed.** From the second save on, a rank held four times its state between saves, where the manual said three.

**Cause.** A partner's copy came through the store, whose pool keeps as many pages as it has ever had in use. During a
save that is two checkpoints.

**Fix.** A part now goes straight into memory of the checkpoint's own, which goes back to the kernel block by block. See
[saving only what has changed](../saving-what-has-changed.md).

**Tests.** `checkpoints/saves_keep_a_third_copy` fails without the fix. `Slab.GivesBackThePagesOfBlocksThatHaveGoneAndNoOthers`
covers blocks that go one by one.

**Left.** A part that several members restore at once still comes through the store, whose pool keeps that much until the
view ends.
