# A test of the launcher took another process for its rank

**Found** by CI and by model-made repeats. `Agents/Silence.OfTheLauncherHasAHostEndItsRanks` took 43 and 44 s, against its limit of 40.

**Cause.** The test is wrong. It waits until its ranks' ids are gone, but first for the launcher's files. With 32,768 ids, another
test's process or thread can get one of them in between. With a wait of 3 s added there, 28 of 450 runs failed at about 74 s, and the
ranks of all 450 had ended after 34 to 36 s. The two first failures left no record, so this cause is inferred for them.

**Wrong guesses.** The launcher's two waits of 10 s, a slow scan of /proc, and a stalled disk. 200 copies at once do fail by overload.

**Fix.** A process that started after its id was written down is not the rank. The limits are unchanged. With the same added wait,
330 of 330 runs pass. In them 66 ids had been reused, and no real rank was taken for a reused id.

**Cost.** None.
