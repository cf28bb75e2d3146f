# A job waited 30 s for copies that its folder had too

**Found by** the scenario `campaign/random_blows.under_agents`, with the seed 4. [The wait for last copies](../the-last-copies.md) had caused it.

**How it showed.** Two hosts were lost, and the work resumed after 38 s, from the very step that the keeper had waited for.

**Cause.** Ranks listed their copies whether or not the folder had that step. Only one of them knew that it had, since the loss came just then.

**Fix.** A rank notes a write as soon as it is published, and then lists a checkpoint of no parts. One such report is enough for the keeper.

**Tests.** `keeper/copies_in_the_folder_hold_up_the_job`, and `LateRanks.GetOnlyAHiccupsTimeIfOneRankKnowsThatTheFolderHasTheirStep`.

**Still open.** That the folder had the step was luck. In the next run of that seed, memory had step 250 and the folder 225, and the work
resumed after 38.4 s. A host that is lost looks like one that is cut off, so the 20 s can be kept only by giving up a confirmed save that may
come back. The wait stays, and `keeper/lost_partners_delay_the_fallback` is expected to fail.
