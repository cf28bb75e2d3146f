# Finds of `silences`

Model-made. "New" is 8a67a7be, and "before" is the code from before today's changes. Each control passes. The fixes are untried.

## 1. A short pause makes the smaller side of a partition win, and a confirmed checkpoint is lost

- **Promise:** V6, F7, K1, and views.md, "a hiccup retires nobody".
- **Steps:** three hosts save in memory. Rank 0 is cut off from 1 and 2, and all reach the keeper. Rank 1 is paused for 4.5 s,
  from 6.5 s after the cut. The keeper retires rank 2, and then rank 1. `restore` gives `bad_checkpoint`. With RANKS=5, two beat three.
- **Cause:** src/membership/arbiter.cpp:214 drops the gaps to a silent rank, even one that e55ac991 now spares. The rest tie, and the
  highest rank goes. Fix: put off the second step while a gap's target is spared as a possible hiccup.
- **Shown:** new 7 of 7, before 3 of 3, 0.4 1 of 1. No regression: the fix is incomplete.
- **Script:** pause_turns_the_blame.sh

## 2. Regression: after a late keeper is restarted, a job without views cannot replace or retire a rank

- **Promise:** replacing.md, "any rank can be replaced"; V13; F7 for form a.
- **Steps:** a job with a folder gets a late keeper, which never becomes sure, and which is later killed and restarted on its host.
  - a. Rank 3 is cut off for 4 s as the first keeper starts, and misses the only summons. The restart of rank 1 then gets `join_failed`,
    even with 40 s to join. `landfall retire --ranks 1` is refused, even with `--dead --last-commit none`. It names the healthy rank 3.
  - b. Rank 1 of 4 crashed before the first keeper. Its restart is refused, and `retire --dead` asks for `--last-commit none`.
  - c. Rank 0 of 2 was replaced before the first keeper. Its next restart is refused.
- **Cause:** summoned founders now report the first keeper's term, which sets `has_had_a_keeper_` (src/membership/mandate.cpp:26) and
  so ends `is_unkept` (line 314). The second keeper is not sure either. `summon_founders` (keeper.cpp) calls once, ignores the
  outcome, and only a first keeper calls it. Fix for a: any keeper that is not sure keeps summoning the holders that have not pledged.
- **Shown:** new a 5 of 5, b 3 of 3, c 3 of 3. Before passes each 2 of 2, and 0.4 each 1 of 1. By the code, it comes from 6b5ab529.
- **Scripts:** missed_summons_bars_restarts.sh, crash_before_late_keeper_bars_restart.sh, second_restart_under_late_keeper_is_refused.sh

## 3. A stage starts without its retired rank, while most of its healthy ranks give up

- **Promise:** joining.md, "the next stage waits `join_timeout` for it, and then starts without it".
- **Steps:** stage 1 goes on without a rank other than 0. The others begin stage 2 together. The root founds it, and up to 13 of 15 get
  `join_failed ... missing: rank 1`. The commit's own test starts its ranks 2 s apart, and so misses this.
- **Cause:** all deadlines come at once. A rank that reads the log just after the founding returns at src/membership/join.cpp:114
  (`job_of(stage_) != nullptr`), and src/bootstrap/join/gather.cpp:265 times it out, although it is a founder. Fix: take the roster
  from the log there.
- **Shown:** new 12 of 15, with 4 to 22 ranks, with and without a folder; 0 of 4 if rank 0 is the one left out. Before, all ranks
  failed and no stage began, so only the partial start is new. Not run on 0.4.
- **Script:** stage_starts_as_its_ranks_give_up.sh

## 4. After the new refusal of a draft, a program that starts again cannot save

- **Promise:** checkpoints.md, `bad_checkpoint` from `restore`: "start from the beginning: the next save then takes its place".
- **Steps:** a backup has step 1 and the draft of step 3, which the script makes by copying. `restore` fails, as intended. `save` then
  gives `invalid_argument`, "must come after `restore`". With the draft alone, saves work. The refusal protects the backup, so it may be
  enough to mend the error and the manual.
- **Cause:** src/checkpoint/shared_folder.cpp:164 throws instead of returning damage, so protocol.cpp:95 leaves the stage `outside`.
- **Shown:** new 3 of 3. Before (2 of 2) and 0.4 (1 of 1) save, since they never refuse. It comes from 382ccebf.
- **Script:** no_save_after_a_refused_draft.sh

## 5. A twin that is refused during its save still saves after the other run's `finish`

- **Promise:** K6, and "only one goes on saving".
- **Steps:** the twin's first rename is slow, and the other run takes its draft away. The twin is told that another run has taken over.
  That run finishes. The twin then saves step 3, and the next job resumes from it. It is akin to journals/idle_twin_saves_after_finish.sh.
- **Cause:** `fail_as_taken_in_save` (src/checkpoint/shared_folder.cpp:121) does not set `was_overtaken_`. Fix: survey in `give_up`, and
  set it if another run's checkpoint is there.
- **Shown:** new 3 of 3, before 2 of 2. The script does not work on 0.4, whose drafts have other names.
- **Script:** twin_refused_in_a_save_saves_after_finish.sh

## Seen, with no script

- Under `--ignore-crashes`, the view after a crash on the same host takes 8.7 s, and took 1.6 s. That is the documented new wait.
- A rank that stage 2 began without, and that is back in time for stage 3, is thrown out of it if another rank is 6 s late (2 of 2).
- If three of four ranks crash while a late keeper is down, their restarts are now refused. Before, they joined, but got no view.

## Leads

- A keeper that is out of reach at a stage's deadline, or at `rounds_ == 4`, gets no second try.
- A draft of another history whose number is at most the newest plus one is not noticed.
- The hiccup's length comes from the reporter's `peer_timeout`, which may be the shorter.
- `no_keeper` from `restore` was read, and not run.
