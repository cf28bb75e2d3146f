# Model-made finds: journals

Counts are failures with the trigger, then with `CONTROL=1`. Paths are under `src/`. Causes are from reading, and the rules are untried.

## 1. Hiccups retire healthy ranks, and a confirmed checkpoint is lost
Promises: F7 ("a pause or cut of under 5 s costs only time"), and so the saved step. views.md states the 1.5 s, which here contradicts F7.
The keeper takes a *lost* rank's word against ranks that nobody else has lost, after only 1.5 s of their silence.

**a. `short_cut_after_a_loss_retires.sh`** (6/6, 0/4; release 0.4 2/2). Default settings, and the faults do not overlap.
- Steps: four hosts save in memory, and compute. Rank 0 is paused until the others lose it, and wakes in time to stay a member. No rank
  calls `next_view` yet, as in a long task. 6 s later (or 20 s), ranks 1 and 3 are cut off, or paused, for 4.5 s.
- Got: both are retired, and `restore` gives "the checkpoint of step 1 is lost". The same after a healed outage of 10 s (`FIRST=outage`, 2/2).
  One rank alone is retired too (`HARMED=2`, 2/2). 4 s shows it in about half of the runs; 3.5 s and less held. It held in the one run
  at 4.5 s in which rank 0 was already in `next_view` (`ASKERS=0`).
- Cause: a loss is mutual and lasts until `next_view`. So protocol/session/views.cpp:117 reports a peer as unreachable on that old loss plus
  a new suspicion (2.5 s), and membership/arbiter.cpp:175 and :204 retire it 1.5 s later.

**b. `cut_off_rank_has_the_paused_retired.sh`** (6/8, 0/3; release 0.4 1/1).
- Steps: rank 0 of six is cut off from the ranks, but reaches the keeper. As it loses them, ranks 1 and 4 are paused for 2.5 s.
- Got: 0, 1 and 4 are retired, and the checkpoint is lost. Only rank 0 should go (F12). A pause of 1.7 s did it once too.
- Cause: arbiter.cpp:204 retires the target of any lasting gap that is silent for `patience()`, even if the only reporter is itself the one
  that all others have lost.

Rule for both: retire a silent process only once it has been silent, to the keeper too, for longer than a hiccup may last.

## 2. A run that was refused the folder saves there later (`refused_run_saves_after_finish.sh`; 3/3, 0/3)
- Steps: no fault. A job is submitted twice on an empty folder. The twin's save fails with "another run has taken over". The first run
  finishes. The twin saves again, as a program does that goes by the error's code.
- Got: the twin's steps 2 and 3 are confirmed, and the next job restores step 3, after work that was finished at step 5.
- Promises: checkpoints.md ("the other's `save` and `finish` fail"), design/checkpoints ("a run that has missed one never saves again").
- Cause: checkpoint/shared_folder.cpp:183 compares the newest entry with `base_`, and both are "none" again. The refusal is not remembered.
- Rule: once refused, always refused. Release 0.4 never refuses the twin, so the script does not reach its situation there.

## 3. A rollback gives `bad_checkpoint` with every copy whole (`rollback_without_keeper_looks_lost.sh`; 3/3, 0/3; release 0.4 1/1)
- Steps: step 100 is saved in memory. The keeper is killed, and the next save fails. The job calls `restore` again in that view.
- Got: `bad_checkpoint`, whose message names the keeper. From `restore` that code means lost copies (K2, checkpoints.md#the-calls), and a
  program that then starts from its beginning, as the manual allows, replaces step 100 with step 1.
- Cause: checkpoint/protocol.cpp:52 repeats the failed save's commit, and `Protocol::commit` turns `no_keeper` into `bad_checkpoint`.
- Rule: give `no_keeper` there, or restore the confirmed step.

## 4. Queued saves fail 12 and 18 s after a member's death (`queued_saves_outlive_a_lost_member.sh`; 3/3, 0/2; release 0.4 1/1)
- Steps: the keeper is down, three saves in memory are pending, and a member is killed. They end after 5.9, 11.9 and 17.9 s. Promise: F1.
- Cause: each repeats the commit (protocol.cpp:168), and waits a whole `peer_timeout` at :249, though the view has ended.
- Rule: require the view before the repeat. The control is weak: with a keeper, the saves are over before the kill.

## The load: `short_jobs.sh`
Whole jobs up to `finish` and their status, under the launcher, restarts or spares: cancels, bad buffers, `buffer_follows`, subscriptions,
offers, a small store, collectives and overlapping saves. Faults: kills, pauses, cuts, resets, corruption, leavers, old or empty logs, a
second run, and a second fault during a recovery. `PLANT=1`, `2` and `3` each made the checker fail, on its first version.

490 jobs of 2 to 12 ranks, over five versions of the load, with `peer_timeout` at 2 s: 1.9 million sends, 441,000 gets, 278,000 calls of
collectives and 88,000 of `save`. It found nothing. Six alarms are put down to the harness: two to a load that missed its view's end (mended),
one to used-up restarts, and two to a SIGHUP from the shell. In the last, a paused keeper vanished, probably by such a SIGHUP; its
status was not recorded. 24 runs of whole_record.sh and c_record.sh held. No formatter or linter has been run on these files.

## Leads
- 1 under `landfall run`, whose keeper has the same arbiter, and with a hiccup between ranks that all reach the keeper.
- Read only: a twin that is suspended before its first save, and wakes after `finish`, should act as in 2 with no refusal to remember.
- Read only: a stale run's `finish` withdraws the first draft of a new job, of any subject, whose save then says "another run has taken over".
- Read only: a spare behind a firewall that rejects for over `peer_timeout` takes the job for ended, and exits with 0 (membership/spare.cpp).
- Not run: `landfall run --hosts`, power cuts and drains under this load.
