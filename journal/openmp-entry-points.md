# Standing in front of an OpenMP runtime

Five faults had been judged beyond the adapter for one reason: no call reached it at the moment that mattered.
That moment is a cancel, the start of a wait for dependences, or a task's search for its reduction. The compiler turns
each into a call to the runtime, so the adapter's header now defines those functions and passes the calls on.

| Way to get the call | Outcome |
|---|---|
| Constructors and destructors of the admission | It was the first way. A dropped task copies nothing, and a copy is made in the new task, which cannot run its siblings |
| OMPT | Not built. libgomp has none, and on libomp it would take the place of the program's profiler |
| Definitions in the library | Not built. They would reach every program, and only if it names Landfall before the runtime |
| The linker's `--wrap` | Not built. Each program's link line would have to change |
| Inline definitions in the header, and `dlsym` for the next one | Chosen |

They are protected symbols, so a library's own calls reach them in any order of loading. They were run at `-O0` without
PIE, with link-time optimization, from a shared library, from both it and the program, and from a plug-in, with both
compilers. With a static runtime they are overridden, and the adapter is as it was before. It then refuses
cancellation, since that could give a wrong answer.

Later fixes added the calls that [open and close a task group](bugs/new-openmp-unused-transfer.md), and on libomp those
around [an undeferred task](bugs/new-libomp-undeferred-transfer.md).

Outside a throttle, they only look for cancels. Each task pays for one more call, which was not timed.
