# Members that left before `finish` took a checkpoint in memory along

**Found** by a model-made attempt to break the fixes of folders 5 and 6: `both_holders_exit.sh` and
`crash_soon_after_an_exit.sh`.

**Cause.** Only a later view's `restore` made new copies. That came 2 s after the member had gone,
and never if both holders of a part had gone.

**Fix.** The member hands its images over before it leaves, in `close`, `exit` and `~Checkpoints`.
[The design](../../docs/internals/checkpoints.md#leaving-before-finish) has the steps.

**Test.** `handover_test.cpp`, and both scripts. The older tests of losses now close a node from its
control thread, which hands nothing over. Otherwise they would no longer lose anything.

**Wrong guesses.**

| Option | Why not |
|---|---|
| End the view at once | The copies are gone before the others have restored, and it fails a job that is ending well |
| The member waits for the next `restore` | That view cannot begin until the member has left |
| It offers its images to each member in turn | A job that ends without `finish` would open a full mesh |
| The others take all that comes | A rank 0 that stays to write the result would get 511 ranks' blocks |

**Cost.** A member that leaves without `finish` waits for the others for up to 2 s, and then for its
images to travel. A save in memory reads `/proc/meminfo` and its cgroups' limits.
