# The checksum left the vector registers dirty

**Found.** By a model-made test that followed a public report: the program's SSE code ran three to
four times slower after a post.

**Cause.** ISA-L 2.30 returns from `crc32_iscsi` with the upper halves of the vector registers in
use.

**Fix.** `vzeroupper` follows each call.

**Test.** `Registers.ASendLeavesTheUpperHalvesClean` failed on the released library.

**Cost.** One instruction for each checksum.
