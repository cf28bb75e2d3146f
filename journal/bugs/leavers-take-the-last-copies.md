# Ranks closed with success, and took the last copies of the checkpoint along

**Found** in the manual's own limits, and shown by a model-made test of leads.

**How it showed.** Four of six ranks closed at once, and the rest had no room for their copies. All four gave 0, and the next `restore`
failed. With racks, one rank closed and gave its copies to its partner's rack, whose loss then took both.

**Cause.** The handover's failure was only a warning, and it knew no racks.

**Fix.** A last copy that goes with the process is a failure of `close`, and so of the process if nobody hears it. An heir's answer
names its rack. The leaver looks for two racks, and for two hosts once nobody is left to ask or half its time has passed.

**Not taken.** Failing whenever no heir has answered. An unheard failure ends the whole job, so a rank that is merely cut off as it
leaves would end a job whose checkpoint is whole. The copy is not the last while the ranks that were given the same parts still hold
their places and are not leaving.

**Cost.** A job that ends without `finish`, rank by rank and short of memory, now fails. One whose last save went `to_folder` does not.

**Test.** `checkpoints/leavers_take_the_last_copies` fails on 0.6. `LeavingARack.TheCheckpointStillOutlivesAnyRack`.
