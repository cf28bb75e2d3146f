# The new rules for checkpoints

Model-made. Bare file names are in `src/checkpoint`.

**1. `private_writes_confirmed.sh`** (K1, K5; a confirmed checkpoint is lost; NEW, the release refuses the save). Rank 1
sees the shared folder through an overlay with a writable layer of its own, as in a container. It sees the leader's draft,
but its part stays in that layer. Step 4 is confirmed and step 3 deleted, and the next job fails: `part-1: No such file`.
Cause: shared_folder.cpp:198 tests sharing only from the leader to the others, and the release's `require_all_parts` is
gone from before `publish` (:237). Rule: keep both checks. The leader opens every part before it publishes.

**2. `full_disk_keeps_its_leftover.sh`** (checkpoints#where, "removes what was left before it saves"; another form of
saves 11, also in the release). A job is killed during a save, and other output then fills the ext4 disk. The leftover draft has
all the room that a save needs, but all 9 saves of the next job fail with "cannot make checkpoint-0-...: No space left".
Cause: `claim` needs a block for its draft (shared_folder.cpp:189) before it removes leftovers (:210, :216). Rule: if the
draft cannot be made, withdraw the drafts and outdated entries of the first listing (after a meeting), and try again.

**3. `retired_leader_shuts_out_next_job.sh`** (contract: nothing that a retired process does can be committed; NEW). The
leader is paused before it publishes step 2, and retired. The rest of its job is killed. The next job restores step 1.
The old leader wakes, publishes and exits. All 8 saves and `finish` of the only running job fail with "another run has taken
over". A rename that a file server carries out late would do the same. Cause: shared_folder.cpp:180 takes any foreign
successor for a live run, and nothing withdraws an ended view's draft before the next save. Rule: the `restore` of a later view
withdraws its own run's drafts. That leaves a leader that was paused and never retired; the documents should name it.

**4. `released_folder_is_refused.sh`** (P7, K3; NEW). The release's rank 0 is killed before it seals step 2, and the job
during the save of step 3. It leaves 1 sealed, and 2 and 3 unsealed (`release-0.4/killed-twice`, written by the release).
The release resumes from 1. The new code fails with "checkpoint-3-.../sealed is missing". Cause: folder.cpp:88 allows only
one unsealed number above the seal. Rule: in layout 1, allow an unbroken series above a sealed checkpoint.
Likewise a release job that was killed in `finish` (`release-0.4/killed-in-finish`; 7 of 9 moments tried, even with only an
empty `checkpoint-3-HEX` left) gave `fresh`, and now keeps every job out. That cannot be told from saves 6, so the error and
the changelog should say what to remove.

**5. `early_leavers_fail_the_job.sh`** (a program of the release's manual, no fault; NEW). Four ranks save in memory and do
without `finish`. Ranks 1 and 3 exit with 0. Rank 2 sends its result to rank 0 4 s later. The view is revoked after 2 s, the
restore finds the checkpoint lost, and the job exits 1. The release exits 0. Cause: `handle_departure` in checkpoints.cpp.
Rule: renew the copies without ending the view, and do not end it where no copy is left to renew.

**6. `crash_soon_after_a_close.sh`** (K1; what is left of public 2). A crash 1 s after another member's close still loses the
checkpoint, where two crashes 1 s apart do not. Cause: `time_to_follow_a_departure` in checkpoints.cpp. Rule: as in 5; or a
member that closes hands its copies over first.

**7. `unread_part_fails_finish.sh`** (K6; the release's manual, "any number of members may restore it"; NEW, and stated in the
new manual). A solver saves a part that only a viewer reads. After one kill between the last save and `finish`, that job and
the next fail in `finish` with `invalid_argument`. No test without a fault shows it. Cause: protocol.cpp:210. Rule: a part that
this run has saved is not unseen; name the rest in the changelog.

**8. `lost_first_rank_changes_subject.sh`** (K3; NEW). Rank 0 runs `master`, the others `worker`. Rank 0 dies before its first
restore, so the job saves under the subject `worker`. The same command is then refused its own checkpoint. Cause:
shared_folder.cpp:67. Rule: a default subject matches if any member runs that program.

**9. `colleagues_draft_stops_all_saves.sh`** (checkpoints#where; NEW). In a folder of mode 1777, one user's job is killed in a
save. Every save of another user then fails with "cannot rename checkpoint-0-...". Cause: shared_folder.cpp:210 throws.
Refusing may be the only safe answer; then the error should say whose leftover must be removed, and the manual too.

**10. `closed_ancestor_fails_relative_folder.sh`** (K3; NEW, from the fix of saves 8). With a relative folder and an ancestor that
the user may not search, as after `sudo -u`, `restore` fails with "Permission denied". Cause: shared_folder.cpp:33 makes a path
of it. Rule: keep a descriptor of the working folder.

**11. `slow_listing_restores_fresh.sh`** (K4; checkpoints#where, "the folder of a running job"; also in the release). The folder
has enough of the user's files for a listing to take several calls. One job saves more often than a slow reader lists. The
reader gets `fresh`. Likely cause: a listing can miss both the old and the new name, and at that pace only two empty listings
ever agree (folder.cpp:74). Rule: an empty listing counts only if the folder's change time stood still during it.

Each find showed in 3 of 3 runs, and in 0 of 3 with its control. Each script ran once on the release.

## What held

- `replay_outlives_three_faults.sh` (heavy, run once, 138 s on 3 cores; its control was not run). 64 hosts resumed at exactly
  the last confirmed checkpoint after each fault (10 s, 10 s and 4 s), and gave the right digest.
- `rival_runs_in_c.sh` (heavy), seeds 1 and 2: 192 runs, 1,655 saves and 913 restores by ranks.
- A `replay` folder of the release, saved after a loss, resumed on 3, 5, 6 and 4 ranks in turn, with the right digest.
- 120 readers of a running job's folder on a fast disk. All 22 scripts of `saves`.

## Tests that have become weaker

- `saves/old_leader_deletes_new_checkpoint.sh`: `stop clean 1` now lands in `claim`'s first listing, before step 5 is written.
  The folder holds only 4, where the release's held 4 and 5. Calls 19 to 30 are the clean-up. Calls 1 to 56 all hold.
- `saves/finished_job_leaves_checkpoint.sh`: `kill clean 1` now lands in `require_no_successor`, before any commit. The others
  restore step 3, and not `finished`. Calls 9 to 42 reach the old bug's moment, and hold. Require "restored finished".
- `checkpoints_test.cpp` has lost "0 members save part 2", and the new `Checkpoints` in `ALaterViewHearsThatTheWorkIsFinished`.
  Both follow from new rules. But that test's members now all know of the finish already, so it no longer tests protocol.cpp:39.
  Use `replace(2)` there.
- `WhatTheLastReleaseWroteOpensWhole` lacks both folders of find 4.

## Leads

- From reading: a run that was refused, and has never saved, takes the folder from the winner after its next view.
- "Save again later" and "end this job" share `bad_checkpoint`. Overtaken runs of user/wave.c went on computing; by its code, so
  does `replay`.
- From reading: a second `restore` in one view, as `replay` makes, does not follow a running job's new checkpoint.
- Not run: NFS.
