# Finds of `handlers`, at 0df62bc1

## 1. OpenMP under GCC: a get's `Pinned` is kept for tasks that do not use it, and the job hangs (`kept_pins_fill_the_cache.sh`)

New: release 0.4 is right. It is the twin of `frames` 2 and 5, which c2cfa536 mended only for `Message` and `Offer`. No fault is needed.

- **Promise.** store.md: a `Pinned` keeps its block "until its last copy is destroyed", and the program holds none. schedulers.md,
  "Arguments", now says that only a `Completion` or a `PeerEvent` is kept.
- **Steps.** The cache has room for four tiles. Four gets have a callback `(const Completion&, const Pinned& tile)`, which copies one
  number from the tile and leaves a task. Each task waits for a second get. Three workers stay free. The second gets wait for ever:
  "too much of the cache is pinned". With the tile taken by value, or on 0.4, the job ends at once.
- **Cause.** include/landfall/function.hpp:161 and :168-171. `Call` keeps every argument of every `Function` until the callback's tasks
  have ended, whatever its type. So it also keeps a `Pinned`, and by the same code a `std::vector<Pinned>` or a `Restored`.
- **Runs.** 6 of 6 hang. With CONTROL=1, 6 of 6 hold. On 0.4, 6 of 6 hold. The keeping of arguments came with 76be515f.
- **A fix**, untried: keep only a `Completion`, as the manual says, and end other arguments with the call. A task that shares a `Pinned`
  then loses it, as in 0.4.

## The tests of c2cfa536

- `graphs/task_loses_peer_event` has the old case and check. It holds, and fails on 0.4.
- The two scripts of `frames` now must hold, which is stricter.
- `graphs/task_loses_handlers_argument` went from "must hold" to "must fail", and ends at its first case. So `room`, `moved` and `offer`
  run only under CONTROL=1. Run alone, each ends in SIGSEGV.
- `graphs/clangs_task_loses_what_it_shares` runs the case `room`, whose `Message` now ends under every compiler. It would fail even
  if Clang's arguments were kept. The cases `function` and `lambda` show Clang's own issue (sum=0), and should take its place.

## Leads

- A receive or an accepted offer with no callback that fails with `too_large`, or a second subscription with no `ended`, is reported
  only by a drain. `close` returns ok, and the status is 0. interface.md allows it, but CHANGELOG.md:41 says that failures "of any
  kind of operation" give 79. A drain with a null callback may use such a failure up (not run).
- Not run: damaged packets (no netem), StarPU 1.4, Fortran, MPI datatypes, and partition plans under StarPU-MPI (my program was wrong
  on StarPU-MPI itself too).
