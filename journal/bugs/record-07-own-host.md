# A rank could not reach its own host once the first card had gone

**Found** by a model-made test of detours: find 7 of [its finds](../finds/record.md).

**Cause.** It dialled the advertised address, and took no card that had its own address.

**Fix.** A rank calls itself by loopback, and other ranks of its host at any card.

**Test.** `record/tile_to_self_after_first_card_goes` and `neighbours_after_first_card_goes`.

**Cost.** None.
