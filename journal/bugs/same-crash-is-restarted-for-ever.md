# A crash that always came at the same step was restarted for ever

**Found** by a model-made test of a new user's campaign, with a clock that made each try seem to take 40 minutes.

**How it showed.** The program saved the step that it had just restored, as `examples/survivor.cpp` does, and crashed five steps later.
There were 20 tries from step 10 under `--max-restarts 3`. If all ranks crashed, it needed no such save.

**Cause.** Progress was the number of stages and of the last commit. That number counts saves, and each resume is a stage.

**Fix.** `Progress` counts a save of a higher step than any before, and takes a stage and its resumes for one. A step may be any number,
so once one view shows two saves whose steps do not rise, each later save of a view counts.

"A view's first commit is no progress" would not have done. With both levels one save makes two commits, and a resume from the folder
repeats every save since.

**Test.** The three tests of `Progress`.

**Cost.** A job that has fallen back on its folder gets no restart back until it passes its earlier step. One that saves a step twice
in each try is still taken to get further.
