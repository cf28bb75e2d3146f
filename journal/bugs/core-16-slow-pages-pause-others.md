# A slow page pauses other small messages (open)

**Found.** By model-made tests with userfaultfd.

**Cause.** The control thread copies a record in place, and is replaced only once it has been seen
to stall. A bundle is read with one call, so a page that is evicted just after its check holds all
of its members.

**Fix.** ../patches/always-copy-aside.patch has other threads make every copy. That ends the first
pause. But a receive of a waiting record of 1 KiB took 99 to 134 us in place of 58 to 76, in three
runs each, and the second test still failed. It was not kept. Asking `mincore` first is no cure: see
../slow-record-buffers.md. The second needs each bundle to be read into Landfall's own memory and
copied, which is what bundles exist to avoid. That was not built.

**Test.** `StalledPage.DoesNotPauseTheRecordsOfOtherTags` and
`EvictedPage.HoldsUpNoOtherMessageOfItsBundle`, which are expected to fail.

**Cost.** Time only, and only with such buffers.
