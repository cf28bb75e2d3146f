# A rank that missed its roster was taken into the next program's job (fixed under `run --hosts`)

**Found by.** A model-made soak of scripts with four short stages and one kill, in one job of 131.

**How it showed.** Rank 0 was killed as it handed out the roster, and four ranks did not get it. The others, whose program needed no answer from them, finished
the stage within a second. Their next stage formed a job with the four, and each took the other stage's messages. A rank that is stopped in `join` does the same at any length of stage.

**Cause.** A gathering rank cannot know that a run has begun with it, and the next gathering took whoever reported.

**Fix.** Under `run --hosts`, a rank keeps the lives of its roster beside its hosts file. Its script's next `join` counts none of them, and names the rank at `join_timeout`.
A job folder serves only one job.

**Test.** `RestartedScript.ThatSleptThroughAStageIsNotTakenIntoTheNext` fails without the fix.

**What stays.** Under another launcher, two programs of a rank share no place in which to keep that. Nor does a restart have it, so the late rank also gets in if rank 0 and every other rank above
it in the tree have just been restarted. Comparing names or arguments would refuse jobs of several programs, and ranks with arguments of their own. Ranks could be held in `join` until
all have the roster, but then the last word of that can be lost in just the same way. `OfAnotherLauncherThatSleptThroughAStageIsNotTakenIntoTheNext` shows it.

**Cost.** A file of up to 21 bytes for each rank of the job, at each `join` under `run --hosts`.
