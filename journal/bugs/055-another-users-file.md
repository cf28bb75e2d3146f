# Short pieces of another user's truncated file raised SIGBUS

**Found.** By a model-made stress test of gather and scatter lists.

**Cause.** A long list was packed with plain copies if its mapping seemed resident. `mincore` calls
every page of a file resident, even past its end, unless the caller may write to that file.

**Fix.** Safety no longer rests on residence. A tile's list is copied by the kernel. Inside a
private mapping of no file, each page is checked just before a plain copy, as [a
record's](095-bad-record-buffers.md) is.

**Test.** `BadMemory.InAnotherUsersFileFailsAListOfShortPieces` died of SIGBUS on the released
library, both ways.

**Wrong guesses.** Reading `/proc/self/pagemap` in place of `mincore` tells the truth, but it was
slow. My first fix trusted one look at the process's map, at the post. A model-made test then
crashed it with a guard page, and with a page that was protected later:
`LongList.WithAPageThatIsProtectedAfterItsPostFailsBothEnds` shows that.

**Cost.** Short pieces are copied one by one, with no special case for their length, and at the
kernel's pace in a mapped file. Not timed.
