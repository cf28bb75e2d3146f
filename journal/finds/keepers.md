# A model-made test of the keeper's new rules
Each script's head has its steps. Each showed in at least 2 runs of 2, and held with CONTROL=1 (1 run). Files are in src/membership.
Causes are from reading the code. "No view" means `no_keeper` on every try for about 18 s.

## 1. `landfall retire` without --dead splits the job, and both sides commit (V1, V5, V11). Also in the release
early_copy_splits_the_job.sh. Ranks 0,1 get view 1 and commit 1 while rank 2 is cut off. A keeper starts beside rank 2 on a copy of the
folder from before the first view. `retire --ranks 0,1` succeeds; rank 2 gets view 1 = {2}, with no commit, and commits 7.
running_keeper_forks_early_copy.sh: the same cause forks the log when the keeper hears no rank, and all get `no_keeper`.
Cause: mandate.cpp:211-214 takes "no view in this log" for "uses no views", even with a pledge in hand. keeper.md's limit covers only a keeper
that is down, and promises no split. Rule: add `pledges_.empty()` (first script); ask the holders whether they use views (second).

## 2. A commit outlives its lost members (B3, F1, V4). NEW
commit_outlives_a_cut.sh: keeper and rank 0 are cut off; `no_keeper` after 16.5 s. commit_outlives_paused_members.sh: 3 of 4 stopped; `ok` after 10.4 s.
Cause: a commit now waits for all members. node/views/reporter.cpp:175-178 zeroes `trouble_` while the keeper says `sure`, which it does until
the loss (7.4 s) and 2 x patience (arbiter.cpp:136) have passed; only then does the 6 s count start.

## 3. The keeper's host gets no view after the other ranks crash (V7). NEW
crashes_stall_keepers_host.sh. The keeper, never down, shares rank 0's host. Ranks 1 and 2 crash 8 s apart, before the first view. Their hosts
refuse calls, so they have not "fallen silent at once". The release goes on.
unseen_crashes_stall_the_majority.sh (NEW, row 1 of keeper.md): the same after the first view. Ranks 3 and 4 crash during a restart of the keeper,
and the 3 of 5 on its host get no view.
Cause: mandate.cpp:61 needs `given_up_`, which only another writer's entry sets (:207). The keeper's own attempt to retire (:174-196) does not.

## 4. An old keeper that only listens uses up the ranks' legacy (V11, row 1 of keeper.md). NEW
old_keeper_unseats_the_new.sh. Keeper B took over from cut-off A, whose link then heals. B is restarted (1.5 s) and rank 3 dies. 3 of 4 saw B end,
but get no view. The release goes on. Likely cause, not traced: the ranks go to A, which has `was_sure_` and so ignores legacies
(mandate.cpp:144); the pledge has used them up (follower.cpp:51).

## 5. A second listed keeper turns a dead link into a retirement, or stalls the job (I17, V7, V11)
standby_takes_a_rank.sh (also in the release): one dead link from rank 3 to the first keeper; healthy rank 3 is retired. With no second keeper
running it goes round. Likely cause: keeper_line.cpp:145 takes any keeper that answers before it tries relays to the sure one.
standby_unseats_the_keeper.sh (worse: the release went on without rank 1): rank 3's host is lost, and rank 1's link to the keeper is down for 3 s.
Nobody gets a view. Likely cause: rank 1 pledges to the other keeper, so the first becomes unsure (mandate.cpp:23-27), and then needs the dead rank (:143).

## 6. `retire --dead` of the dead rank is not enough (row 2 of keeper.md). The release has no --dead
dead_word_is_not_enough.sh. The host of the keeper and rank 0 is silent, and rank 3 is dead and declared so. No view until rank 0, which
"need not be heard" and may run, is declared dead too. Cause: mandate.cpp:142-144 gives `were_left_behind` the excused ranks as missing. Drop them first.

## 7. A restarted keeper and one crash stall the job, though it hears 3 of 4 (row 1 of keeper.md). Also in the release
stalled_keeper_leaves_no_legacy.sh: the keeper stalls 1 s in a commit before it is killed. keeper_line.cpp:229 has dropped the hotline and its notice.
early_death_stalls_new_keeper.sh, early_replacement_is_shut_out.sh: the restart is before the first view, so there is no hotline and no legacy.
The crash comes later, and in the second script a restart of the rank does not help (mandate.cpp:140 excuses only `declared_dead_`).

## Old tests
- sim/views/schedule.cpp:133 is less strict: `vouch_for_newcomers` declares processes dead in every schedule in which only newcomers are left,
  so `views_go_on` no longer requires recovery without an operator there. keeper.md does not state that case.
- membership/log_test.cpp (AreNoneThatTheLogWouldIgnore) now covers only the launcher's keeper.
- views/calls_test.cpp now expects `retire` to fail with the keeper stopped, and sends the fence by hand. views/faults_test.cpp needs --dead. Both follow the contract.
- No line of an old model changed.
