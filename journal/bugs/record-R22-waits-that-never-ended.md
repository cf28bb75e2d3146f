# StarPU-MPI stalled on a full budget, and an OpenMP team hung when all its threads waited

**Found.** By a model-made reading of the project's history.

**Cause.** Nothing took early messages beyond the budget, and nothing ran callbacks beside a team.

**Fix.** A StarPU-MPI rank doubles its budget when it and all ranks that it waits for are stuck in StarPU's
waits. An OpenMP queue's own threads run callbacks while the workers are in `block_on`. They all have the
number 0, so they take turns.

**Test.** `StarPuMpi.more_than_the_budget`, `StarPuMpi.budget_holds_while_a_rank_works`.
`OpenMpTeam.MoreCallbacksMayWaitThanItHasThreadsAndNoTwoShareANumber`.

**Wrong guesses.** A timer at the receiver alone would break the budget whenever a sender is slow.

**Cost.** A program that would have hung may hold up to a quarter of the host's memory on each rank.
