# A closing job said that its last save was made, though the folder had refused it

**Found** by a model-made test of saved data.

**How it showed.** All hosts of a job with both levels had SIGTERM, and the folder was full for 2 s of the 25. The program heard
`step 208 is saved`, the job ended at once, and the next run restored step 10.

**Cause.** The save dropped the write's error. Its commit then said that the folder had not been skipped, because that was the plan.

**Fix.** `skips_the_folder` comes from the write's outcome. A save that had to wait for the folder gives `save_skipped` if the write
fails, the view goes on, and the notice stays. A change that only adds ranks does not wait for a folder that fails.

**Cost.** While the folder fails, no rank that the job needs can leave as planned.

**Test.** `pool/last_save_gives_up_on_the_folder` fails on 0.6. `DrainWithBothLevels.LetsNoVitalRankGoAtASaveThatTheFolderHasRefused`.
