# A send's failure that nobody hears

## The problem

A program that calls `send_copy` 1,000 times and returns from `main` lost up to 616 records, and the job exited
with 0. Closing fails what is pending, and a failure with no callback waits for a drain that never came.

## Options

| Option | Verdict |
|---|---|
| `close` waits until the records are received | No. A receiver that never posts would hang every exit, and a send can fail for other reasons too |
| A log line | No. The job still succeeds |
| `close` returns the failure, and destruction or `exit` with one unreturned ends the process | Built |
| The same with `[[nodiscard]]` | No. Most programs give every send a callback, and would get a warning for nothing. `close` logs what it returns instead |

Only sends count. A receive without a callback that is still posted at the end loses nobody's data.

## What `exit` needed

- **The check must run last.** A handler registered by `join` runs before the destructor of a static runtime that
  was made earlier, and that destructor may drain and close properly. So the check is an ELF destructor.
- **It needs the status.** `exit(1)` after a lost peer must keep its status, or `--restart` would not restart it.
  `on_exit` gives the status but cannot be withdrawn when a plug-in is unloaded. glibc also passes it to
  `__cxa_atexit` handlers, which can, but ThreadSanitizer's wrapper drops it. So the handler given to `on_exit` is
  libc's own `fputc`, on a stream in memory.
- **It must not simply fail on a pending send.** The usual last send has been received, and its confirmation is up
  to 1 ms away. So the node closes, which collects those.
- **It must not simply wait either.** That was the first plan. By then the program's static buffers are freed, and
  the engine would send freed memory under a valid checksum. A send that still needs its buffer fails at once.

## Limits

`_exit` and `quick_exit` check nothing. A callback that was queued before `exit` counts as told, though it may not
run. A collective without a callback reports only to a drain.
