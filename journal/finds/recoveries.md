# Model-made finds: recoveries

## 1. The replacement of a rank that closed and then failed is offered no copies (K1; `restarted_leaver_gets_no_copies.sh`)
- Steps: 2 ranks, `--restart`, checkpoints in memory. Rank 1 closes and exits with 1, and is restarted. Both get view 2. Rank 0
  closes before its `restore`. Nothing is killed.
- Got: rank 0 closes in 1 ms with no warning; "the checkpoint of step 1 is lost".
- Cause: src/checkpoint/heir.cpp:48 clears `is_leaving_` only on `peer_lost`. After `peer_left` it stays until the next `restore`,
  so `find_stayers` skips the replacement. The fix of handovers 2 is incomplete.
- Runs: 5/5; CONTROL=1 0/2; before the fixes 1/1; release 1/1.

## 2. A full job folder hangs a job that cannot recover (NEW; V8; `full_folder_hangs_a_failed_job.sh`)
- Steps: `--restart --max-restarts 1`. The restart is used up, the folder's disk fills, and a rank crashes.
- Got: "the recovery waits for room", though no recovery is possible. The job still runs after 20 s; the wait has no limit.
- Cause: `must_wait_for_room` (tools/launch/supervisor.cpp) asks only `recovery_.is_on()`, not whether a remedy is left.
- Runs: 4/4; CONTROL=1 0/2; before the fixes 0/1; release 0/1.

## 3. A nearly full job folder still spends all restarts (incomplete fix; K1; `nearly_full_folder_spends_all_restarts.sh`)
- Steps: `--restart`. The folder's disk has one free block, and a rank crashes.
- Got: all 10 restarts go within 5 s, with "cannot write to the job folder". running.md: a recovery waits for room.
- Cause: supervisor.cpp:326-332 waits only for its own `retire` entry. That takes the last block, and the replacement's `join` fails at once.
- Runs: 4/4; CONTROL=1 (no free block) 0/2; release 1/1.

## No new find: whole_record.sh with SEED=91112 SPAN=25
It failed with "M14 close returns". The keeper was killed and restarted while cut off, rank 0 then died, and its restarts were
refused. That matches the known issue of a keeper's host that falls silent. The checker blames `close` for a process still in `join`.
