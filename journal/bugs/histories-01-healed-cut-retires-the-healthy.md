# A healed cut of the keeper's host retired healthy ranks, and lost a checkpoint

**Found** by a model-made test of histories.

**Cause.** Their retirement was only held back. The first anchor to get through released it.

**Fix.** When a rank returns after most were silent, no running rank is retired for as long as a
failed call and the next report can take.

**Test.** `healed_cut_*.sh`, `Keepers.ThatWereCutOffGiveAllRanksTimeToGetThroughAgain`.

**Wrong guesses.** At first any silence of 2.5 s counted. Lost reports then delayed a recovery in 3 of
5,000 simulated schedules. It now takes `peer_timeout`.

**Cost.** A host that was lost during such a cut, or during a pause of the keeper, is retired up to
4 s later.
