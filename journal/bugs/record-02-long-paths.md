# A dead link lost the peer on a long path

**Found** by a model-made test of detours: find 2 of [its finds](../finds/record.md).

**Cause.** A trial takes seven round trips and the new connection nine. The search added waits in proportion,
and the verdict did not wait for a dial that was getting further.

**Fix.** The new verdict waits for such a dial, which alone makes the script pass. The search now waits again
only for time that the socket's round trip does not explain. It is not fixed up to the stated 2 s. In the
simulator, shortly before the last changes to the search, a record round a dead link took 4.0, 6.5, 11.5, 21.1
and 26.3 s at round trips of 0.1, 0.2, 0.4, 0.6 and 0.8 s, and the peer was lost at 1 s. There the first trial
ends 8.5 s after the fault. From 1.25 s it ends after 10 s, when a path with no detour must have failed
already. Going further needs relayed connections that are opened before any trouble, or a shorter handshake.

**Test.** `record/no_detour_on_a_long_path` and `DetourLimits.AreFoundOnLongPaths`, up to 0.6 s.
`Detour.IsFoundWithARoundTripOfOverASecond` is expected to fail.

**Wrong guesses.** Dropping the direct route's head start everywhere sent traffic on needless detours behind a
queue of 1.95 s, and lost peers in `DeepQueues.OnlySlowFirstContactAndRepair`. The head start stays there, and
a direct trial that has connected gets as long as the winner took.

**Cost.** None for a healthy job.
