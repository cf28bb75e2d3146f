# A tile whose file was truncated in flight killed either end

**Found.** By reading, and then by a model-made test. Another found that a scatter list which names
one piece twice was taken for corrupt data, and lost a healthy peer.

**Cause.** Both ends took the checksum from the program's memory, after the page check.

**Fix.** The receiver reads into its own stack, takes the checksum there, and has the kernel copy
the bytes on. The sender takes its checksum from a copy that the kernel makes. A failed copy closes
the stream, and the chunk's next check reports the bad page.

**Test.** `BadMemory.ThatIsTruncatedInFlightFailsAtMostThatTile` died of SIGBUS on the released
library, both ways, and `ScatterList.MayNameOnePieceManyTimes` failed there. The mock socket of the
window's tests relied on reads in place, and now delivers a plain stream.

**Wrong guesses.** Sparing ordinary memory the extra copy would have kept the fault with overlapping
pieces.

**Cost.** One more copy of each tile at each end, within the cache. Three alternating runs before
and after these fixes, on a 32-core virtual machine that ran nothing else: `landfall bench tiles
--case 1x10g` gave 9.3 to 9.4 Gbit/s before, and 9.5 to 9.6 after. No faster link was timed.
