# Traps at a program's end, and why these stay

A model-made test ran the manual's caveats, and named those that the library might close. [One was
closed](bugs/exit-drops-a-queued-peer-left.md), and so was most of [another](bugs/hidden-replays-run-alone.md).

## An error of `close` that is stored and never read

`const Error error = node.close();` counts as hearing, and so does `landfall_close` through a pointer or from another language.

**Tried.** The C macro works because a compiler drops a pure call whose result is unused.
[The same for the conversion](patches/pure-conversion-of-close.patch) changed nothing: GCC 12 and Clang 14 kept the call at `-O0`, `-O1`
and `-O2`, and the status was 0 in all six.

**No fix is possible** while testing the result is the way to give sends up on purpose. GCC at `-O2` makes the very same assembly of these
two, and the manual promises the second status 0:

```cpp
const Error error = node.close();
if (const Error error = node.close()) { /* They may be lost. */ }
```

A caller in another language likewise makes the same call whether or not it reads the result. `exits/unread_close_gives_0` shows both.

## `return 3` past an unheard failure gives 79

**No fix is possible** while destroying the node is to stop the program. When the destructor runs, `{ Node node = ...; return 3; }` cannot
be told from `{ { Node node = ...; } publish(); _exit(0); }`, since the 3 exists only afterwards. The second must not go on, so the first
cannot. [Letting both go on](patches/destructor-leaves-status-to-exit.patch) was tried before, and gave a false 0.

The launcher's notes now show an `_exit(0)` behind a wrapper, but not that a result was published first, and other launchers read none.
The job fails either way, and names the lost sends.

## Three that were weighed by reading, and not built

| Trap | Why it stays |
|---|---|
| With several workers, `block_on` on a drain returns before earlier callbacks have finished | To wait for them, every callback would have to be counted, which taxes every message. A callback may also run a long task, or wait for the thread that drains, so programs that work today would hang. `OrderedQueue` gives that order |
| StarPU-MPI's shutdown only logs a message that has no receive | A StarPU-MPI program must give what it gives on MPI, and the adapter already fails where that would |
| A flow node drops a successful completion that its successor rejects | The block has arrived, and every `async_node` does this. Rejecting is also how a `write_once_node` takes the first of many, so a failure would break sound graphs |
