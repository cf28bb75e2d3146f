# A test gave thousands of pending receives one buffer

**Found by** ThreadSanitizer in `Depth.HandlingOffers`, once in three runs of CI. A mover was writing to a heap block. The other half of the report was cut off.

**Cause,** inferred. The test accepted every offer into the same 4 KiB. That is no race while the control thread copies each record, but records that overflow
their flow travel in bundles, which the movers write.

**Fix.** Each receive has its own buffer, here and in `ReceivingFromAnyOfManyRefusedSenders`. A search of the other tests found one
more, `IsNoneIfOnlyTheConfirmationsWereMissingAtExit`. Limits and counts are the same.
