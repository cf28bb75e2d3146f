# Finds of a model-made test of checkpoints

## 1. `finish` deletes the newest checkpoint and leaves an older one (finish_leaves_an_older_step.sh). New.
- Steps: a job is killed between publishing step 2 and removing step 1. The next restores step 2. The seal of step 1 cannot be read during its `finish`.
- Got: `finish` deletes step 2 and then fails. Once the seal is readable, the next job silently restores step 1.
- Promise: K4 (never an older checkpoint), design/checkpoints#finishing step 3 (the newest goes last).
- Cause: folder.cpp:122 leaves the entry out of `outdated`, and `SharedFolder::remove_all` never looks at `found.unreadable`. It should fail before it removes the newest.
- The code from before holds.

## 2. WORST: a queued `save` drops the committed checkpoint (queued_save_drops_the_committed_one.sh). Also in the release.
- Steps: in memory, four hosts, step 1 confirmed. All post save 3 while save 2 is under way. Rank 0 is the first to learn that all have their copies, commits step 2, and its host is lost before ranks 1 and 3 hear from it.
- Got: `restore` gives "the checkpoint of step 2 is lost, with both ranks that kept part 1", though both are alive. Step 1 is gone too.
- Promise: K1, and checkpoints.hpp:81 ("After a failure, a later view restores either that one or this, whole").
- Cause: `save_in_memory` sets `written_` only after `spread` returns (protocol.cpp:197). Where the view ends in its last agreement, `written_` stays empty though another member commits. The next `save` runs `keep_only(last_)` (protocol.cpp:169) before it finds that the view has ended. Require the view, or agree, before dropping.

## 3. A failed save's images crowd out the confirmed ones (failed_save_crowds_out_the_confirmed.sh). Also in the code from before.
- Steps: little free memory, four ranks, step 1 confirmed. Save 2 fails since the keeper is down. It comes back, and three ranks close.
- Got: in about half of the jobs, "the checkpoint of step 1 is lost". Without the failed save it is kept.
- Promise: checkpoints#where: "A rank takes as many bytes of such copies as it has already". Rank 0 has four images, is offered four, and takes two.
- Cause: `Copies::measure_room` (copies.cpp:128) counts one label's images, and `Handover::leave` offers both labels', in the order of their random nonces.

Runs, each of the three: 5 of 5 show the bug; 4 of 4 (find 1) and 5 of 5 (finds 2 and 3) controls hold.
