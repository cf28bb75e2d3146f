# A failed allocation on a progress thread aborted the process

**Found.** The manual admitted it.

**Cause.** An exception leaves the protocol's work half done, so nothing could be completed safely.

**Fix.** The allocation no longer fails. A new handler waits for 2 s, which peers take for a hiccup, and then unmaps a
reserve. At its next turn each node loses the peers with which it has anything pending, by the usual path: that frees
early arrivals, and gives errors that name the cause at both ends. The early budget admits nothing until the
reserve is back: a model-made test showed a new peer's records using it up. A subscription's buffer, whose size the peer chooses,
does not wait, and fails only its send. On the workers, an error's text that cannot be built is "out of memory", a log line
allocates nothing, and the copy of a snapshot waits.

| Option | Why not |
|---|---|
| Catch the exception, abandon the three machines, and fail what the ledger holds | Every command, late post, express lane and mover needs a second way to end, which only this fault would ever run |
| Make each step undo itself | Most steps allocate, in containers, closures and texts |
| Wrap `operator new` for Landfall's objects at link time | It misses `std::string`, and the templates that the linker shares with the program |
| Close the node | Peers would see `peer_left`, which is expected at the end of a job |

**Test.** `AddressSpace.*` set a real limit, and `ShortOfMemory.ForAMomentOnAProgressThreadCostsOnlyTime` fails every
allocation of each kind of thread. All three abort without the fix. The tests' `operator new` now calls the new handler,
as the standard one does.

**A program's own handler** at first kept Landfall's out, and its exception aborted the process. The first `join` now
takes its place and calls it first, and also the successor that it names.
`ProgressThreadDeathTest.AShortageForAMomentCostsOnlyTimeUnderTheProgramsOwnNewHandler` aborts without that. Taking the place
of one that is set later would be wrong: a program that puts the earlier one back would go on being called.

**`dlclose` leaked the reserve,** as a model-made test of the clients showed: 100 loads of a plug-in took 1,612 MiB of address
space. Unloading now unmaps it. `unloading_gives_back_the_address_space` in `tests/install/run` fails without that.

**Still open.** A handler that is set after `join`, or an `operator new` that calls none, can still throw on a progress thread. And
if the program's threads use up the reserve's room too, the process aborts after 7 s, since it could report nothing in time.

**Cost.** 16 MiB of address space for each process, which is never touched, and a handler that is global to the process.
