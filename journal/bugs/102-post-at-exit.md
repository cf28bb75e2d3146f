# A post from an exit handler wrote into freed memory

**Found.** By model-made tests of threads, messages and clients. A send from an `atexit` handler, or
from a static's or thread-local's destructor, crashed or overwrote an unrelated block, and was
confirmed.

**Cause.** The scratch space in which a posting thread lays out a frame was a `thread_local
unique_ptr`. Those are destroyed before exit handlers run, and the stale pointer still looked set.

**Fix.** The node owns 32 slots, each made on first use, and a posting thread takes a free one for
the length of its post. If none is free, the send goes through the engine. The library has no
`thread_local` with a destructor.

**Test.** `PostWhileEnding.FromTheDestructorOfAThreadLocal` and
`ExitDeathTest.WithAHandlerThatPosts` both failed on the released library.
`Library.HasNoThreadLocalWithADestructor` keeps the rule, and failed there too.

**Wrong guesses.** The first version let a slot's allocation fail in silence. A post that meets a
failed allocation is documented to throw, so now it does.

**Cost.** One atomic exchange for each send that its own thread writes. Not timed.
