# Short pieces of another user's truncated file raised SIGBUS

**Found.** By a model-made stress test of gather and scatter lists.

**Cause.** A long list was packed with plain copies if its mapping seemed resident. `mincore` calls
every page of a file resident, even past its end, unless the caller may write to that file.

**Fix.** Safety no longer rests on residence. A list is copied plainly only inside a private mapping
of no file, and otherwise by the kernel: see [bad records](095-bad-record-buffers.md).

**Test.** `BadMemory.InAnotherUsersFileFailsAListOfShortPieces` died of SIGBUS on the released
library, both ways.

**Wrong guesses.** Reading `/proc/self/pagemap` in place of `mincore` tells the truth, but it was
slow, and a check that is followed by a plain copy is still a race.

**Cost.** Lists of short pieces in a mapped file, and those of under 2,048 pieces, are copied at the
kernel's pace for a piece. See [bad records](095-bad-record-buffers.md).
