# Exceptions on progress threads, and exit() in a callback

## An exception on a progress thread

It reached `std::terminate`. That names the cause only with the default handler, and a host's own
handler may exit with status 0 or never return.

| Option | Outcome |
|---|---|
| Fail every pending operation and close | Rejected. The lists may be half changed, so no buffer can be given back safely, and completing takes memory too |
| Log it and end only that thread | Rejected. The process would hang, and could look healthy |
| Write one line to standard error, and abort | Chosen. A crash is a failure that peers already notice at once |

The line is formatted on the stack and written with `write`, since the usual cause is a lack of memory.
On a posting thread `std::bad_alloc` can be survived, so there the call undoes itself and throws. The
tests fail each allocation of a call in turn. A progress thread's allocations now wait instead: see
[97](bugs/097-out-of-memory.md).

## exit() in a callback

A static pool is then destroyed on its own worker, which joined itself and aborted.

- Running the rest of the queue inside the destructor would nest callbacks in a pool of one worker.
- Joining the other workers hangs if one of them wants a lock that the exiting callback holds.
- Not waiting for them lets their callbacks use statics that are being destroyed.

So the destructor waits for the others for at most a second. `exit` also leaves a node on a stack
running, which went on pushing to the destroyed pool. Closing every node from an `atexit` handler would
break a static object whose destructor still uses its node. Instead a node shares the queue's state.

oneTBB 2021.8 crashes while it unloads if one of its workers called `exit`. A program of four lines
without Landfall did so in three runs of three, so `ArenaQueue` only avoids waiting for itself.
