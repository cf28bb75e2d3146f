# Finds of `blames`

Model-made, on 0df62bc1. Each control passes. The rules are as first proposed. The scripts are in `tests/faults/blames`.

## 1. A short pause just before a cut gets a healthy rank retired, and a confirmed checkpoint is lost

- **Promise:** V6, F7, K1, and views.md, "a hiccup retires nobody". 6ef5b80e mends only a pause that comes after the cut.
- **Steps:** three hosts save in memory. Rank 1 is paused for 3.5 s. 0.5 s before it wakes, rank 0 is cut off from the other ranks, and all
  reach the keeper. The keeper retires rank 1 and then rank 2. Rank 0 goes on alone, and `restore` gives `bad_checkpoint`.
  Two hosts beat three in the same way (`RANKS=5 CUT=2`). With one host of eight cut off, the paused rank is always retired too, and
  the checkpoint is lost if it has the cut host's copies (`RANKS=8 PAUSED=4`, `RANKS=4 PAUSED=2`).
- **Cause:** rank 0 last heard rank 1 three seconds before the rest, so it reports that gap alone. src/membership/arbiter.cpp:181 takes it
  as lasting after `patience()`, 1.5 s, which is less than a hiccup can spread the verdicts on one cut. Rank 1 is heard, so
  `may_be_a_hiccup` (line 178) is false. The counts tie at 1, and line 227 retires the higher rank. The pause must begin at least
  1.5 s before the cut, and last until it. A pause of 1.6 s that ends 0.1 s after the cut did it in 2 of 4 runs.
- **Rule:** while the counts tie, or a gap between two heard ranks is reported by one end only, wait out a hiccup first.
- **Shown:** three hosts 6 of 6, control 0 of 3. With 4 or 8 hosts the paused rank was retired in 11 of 11, and the checkpoint lost in 2.
  Release 0.4 has it too (2 of 2).
- **Script:** pause_before_a_cut_turns_the_blame.sh

## 2. A hiccup at a stage's deadline fails the stage, in a job with no folder

- **Promise:** F7, and joining.md, "the next stage waits `join_timeout` for it, and then starts without it". It was a lead of `silences`.
- **Steps:** stage 1 goes on without rank 1. As stage 2's wait ends, the keeper is paused or cut off for 4.5 s. All ranks get `join_failed`.
  With `CUT=2`, rank 2 is cut off for 4.3 s instead. The stage is then founded with it, and it gives up. 1.6 s does no harm.
- **Cause:** src/membership/join.cpp:133 swallows `KeeperUnreachable` after one call, and bootstrap/join/gather.cpp:265 times out.
- **Rule:** with overdue ranks, ask again for `peer_timeout`.
- **Shown:** 3 of 3, `CUT=2` 3 of 3, control 0 of 3. Release 0.4 never starts such a stage.
- **Script:** hiccup_at_a_stages_deadline.sh

## 3. A founder gives up although the log has it in the roster (minor)

- **Promise:** F7. The stage begins with a member that has failed.
- **Steps:** the retired rank's script comes 0.9 s before the deadline, while rank 2 is cut off for 1.6 s. With no fault it shows if that
  script comes within 40 ms of the deadline (5 of 32 runs with 12 ranks; in 3 of them no rank joined).
- **Cause:** join.cpp:121 excuses only overdue ranks that are vacant in the founders, so gather.cpp:265 times out over one that has come.
  gather.cpp:263 does not read the log at all if nobody is overdue.
- **Rule:** at the deadline, a rank that finds its life among the founders takes the roster from the log.
- **Shown:** 5 of 5, control 0 of 3. Release 0.4 has it too (1 of 1).
- **Script:** cut_founder_gives_up.sh

## 4. Two short pauses after a cut let the smaller side win

- **Promise:** V6, F7. 6ef5b80e mends this for one paused rank only.
- **Steps:** ranks 0 and 1 are cut off from 2 to 4, and all reach the keeper. Ranks 2 and 3 are paused for 4.5 s, from 0.2 to 6 s after the
  cut. The job goes on with ranks 0 and 1, and a checkpoint in memory is lost.
- **Cause:** `may_one_return` (src/membership/arbiter.cpp:213) ends as soon as they are heard again. But their own verdicts come later
  by the length of the pause, so their gaps are missing from the counts. Ranks 0, 1 and 4 tie at 4, and line 227 takes the highest.
- **Rule:** also wait while a gap's target has come back within a `peer_timeout`, or count each pair once whichever end reports it.
- **Shown:** 5 of 5, control 0 of 3. Release 0.4 has it too (3 of 3).
- **Script:** two_pauses_turn_the_blame.sh

## 5. A restart is refused while a keeper relearns an old log (minor)

- **Promise:** V11, and replacing.md, "any rank can be replaced". c_record.sh found it, with SEED=920003.
- **Steps:** rank 1 is retired and replaced. It crashes with the keeper, whose folder loses the entries after the retirement. The keeper and
  rank 1 are restarted together. `join` fails at once with "was given to a newer process, or retired". 2 s later it joins.
  replacing.md gives an old folder as a cause of that message, but here a keeper runs and is about to mend it.
- **Cause:** src/membership/replacement.cpp, `make_contact`, calls `report_superseded` when the roll is outdated, without a second look at the log.
- **Rule:** if the log names a keeper, wait for the log to grow, and begin again.
- **Shown:** 4 of 4, control 0 of 3, `LATER=2` 0 of 2. Release 0.4 has it too (1 of 1), and fails the control as well.
- **Script:** restart_races_an_old_log.sh
