# Ranks with few sockets took no detour

**Found** by a model-made review of the project's record.

**Cause.** A rank with exactly 32 sockets relayed for nobody, because tests used that to mean "no relays".
Under 8 relayed sockets none did, and a full relay refused further pairs for good.

**Fix.** The special case is gone, and those tests use a firewall. After 0.8 s a search has a full relay end a
connection that is idle or has had its turn. With 16 busy pairs, four relays and 22 to 40 sockets, 12 of 12
simulated runs lost a peer before. About 4 of 40 still do.

**Test.** `record/no_detour_with_few_sockets`, `DetourLimits.TheFewestSocketsAreEnoughToRelay` and
`PairsTakeTurnsAtAFullRelay`. `Detour.IsFoundByManyPairsAtOnceWithFewSockets` shows what is left.

**Wrong guesses.** Once its ranks relayed, `Storm.OfDialsToASlowRankLosesNobody` failed in 4 of 4 crowded
runs: every trial ended in the slow rank's queue. Limiting the trials that wait there to two did not help
while slow answers also brought padded trials. A search now slows down while its direct trial waits for a
challenge.

That was still too slow on crowded cores, so within one host the search now waits for the challenge.

Between hosts, the wait of 3.6 s a round was undone: a model-made test lost a peer by it
(`paths/search_waits_for_a_swallowed_call`).

**Cost.** Ranks with 32 sockets now send a slow rank on another host as many trials as all others do.
