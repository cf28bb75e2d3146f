# Finds: drafts

Model-made, on 941f0d88. Each showed in 3 of 3 runs, and held in at least 2 of 2 with CONTROL=1. "Before" is 0df62bc1. Lines are those of
src/checkpoint/shared_folder.cpp. The fixes are untried.

Both fixes of b3e5202e have since been undone, [the twin's](../bugs/silences-02-twin-refused-in-a-save.md) and
[the draft's](../bugs/silences-03-no-save-after-a-refused-draft.md). That ends finds 1 to 3, and find 4 is open. The scripts are in
tests/faults/drafts, where those of 3 and 4 no longer depend on fixed times.

## 1. A mount that lapses in the first save ends all saves of the only job (new with b3e5202e)

- **Promise:** K5, and checkpoints.md#the-calls: "the folder is not shared ... Go on in this view, and save again later".
- **Steps:** one job, no twin. The leader's mount goes for a moment in the first save, and comes back. Nothing is deleted. Every later
  save fails with "another run has taken over". After a rank is killed, `restore` fails too, and the job ends with 1.
- **Cause:** :325 takes a draft that it cannot see (ENOENT, ENOTDIR or ESTALE) for a withdrawn one, :123 now remembers that, and :100 refuses for good.
- **Before** and **0.4:** the job saves again, outlives the kill and finishes.
- **Fix:** keep the draft's name with the refusal, and lift it when a listing shows that draft. A name never comes again, so nobody took it.
- **Script:** mount_lapse_ends_all_saves.sh.

## 2. A save that never succeeds deletes the newest confirmed step, and an older one is then restored with no error (new with b3e5202e)

- **Promise:** K4 ("never ... an older checkpoint"), K1, and "Until then, the previous checkpoint is kept". The removal is now documented, but not that a
  save which fails does it too, nor the fall back.
- **Steps:** a backup has step 1, and all files of step 9 as a draft. `restore` fails, and the program starts from its beginning. A rank is killed in
  the first save. The next view restores step 1 with success, and step 9 is gone. If step 9 is a damaged checkpoint instead, it is kept and refused again.
- **Cause:** :166 lets the save begin, and :272 (or :240) deletes that draft before anything is written, whatever `is_last_sound` says.
- **Before:** step 9 is kept and refused again, though no save can begin. **0.4:** does not apply.
- **Fix:** if `!is_last_sound`, leave a draft whose sequence is beyond the next until after the publication, or bar it in a way that `examine_drafts` still reports.
- **Script:** failed_save_brings_back_an_older_step.sh.

## 3. A folder that is emptied in a later save bars a new beginning (new with b3e5202e)

- **Promise:** checkpoints.md#the-calls: "start from the beginning: the next save then takes its place".
- **Steps:** the only job's folder is emptied during its third save. A rank is killed, `restore` fails, and the program starts from its beginning. `save` gives
  `invalid_argument`: "`save` must come after `restore`". If the folder is emptied between two saves, the job saves and finishes.
- **Cause:** :123 sets the flag in any save, so :148 throws where :176 reported damage. A run that has a checkpoint was already refused by :214.
- **Before** and **0.4:** the job saves and finishes. It may be a cost that is meant: the docs say that saves fail after a deletion.
- **Fix:** set the flag at :123 only if `base_.number == 0`. A twin that is refused in a later save could then begin again after a failed `restore`, as before.
- **Script:** purge_in_a_save_bars_a_new_beginning.sh.

## 4. A refused twin still saves after the other's `finish`, if it was deleting a leftover (b3e5202e is incomplete)

- **Promise:** K6, and checkpoints.md on two runs. It is a form of the known issue, so keep that row's "even if the other was refused in the middle of a save".
- **Steps:** a killed first save has left a draft. A twin is slow to delete it. Another run takes the twin's draft, saves and finishes. The twin is told
  "another run has taken over", then saves steps 2 and 3, and the next job resumes from them.
- **Cause:** :271-274 count it as a tie, though it withdrew only a dead job's draft. The window lasts for the whole deletion.
- **Before:** the same. **0.4:** the script does not apply.
- **Fix:** make the second check after the renames and before the deletion, which shortens the window.
- **Script:** tied_twin_saves_after_finish.sh.
