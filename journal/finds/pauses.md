# Finds of `pauses`

Model-made, on 5ead90af. Finds 1 to 3 are regressions: 0df62bc1 and release 0.4 pass them, and
[a second attempt mends them](../bugs/blames-01-pauses-turn-the-blame.md). The scripts are in `tests/faults/pauses`.

All ranks reach the keeper throughout. Each control passes. Lines are of src/membership/arbiter.cpp in 5ead90af.

## 1. Two pauses of under 5 s during a cut lose a confirmed checkpoint (K1, V6, F7)
`put_off_blame_retires_a_paused_rank.sh`. {0} | {1,2}. The keeper pauses 4.7 s from 0.5 s after the cut. Rank 1 pauses 4.8 s,
from 4.3 s after the first error. Rank 0 goes on alone, and `restore` gives `bad_checkpoint`. 5ead90af fails 3 of 3, 0df62bc1 0 of 3.
With no pause of the keeper: `FIRST=0:0.5:4.7 RANKS=5 CUT=2` (5ead90af 2 of 2, 0df62bc1 0 of 2).
Cause: `is_early` (188) puts step two off by up to 6 s, but `is_spared` (195) still runs out 8.7 s after the first report.
A rank of the larger side that is silent then is retired in step one (228), on the word of the cut-off side.

## 2. Recurring 2 s pauses retire the larger side (V6, F7)
`short_pauses_retire_the_larger_side.sh`. {0,1} | {2,3,4}. Ranks 0 and 2 pause in turn, each 2 s in every 6 s.
Ranks 2 to 4 are retired after 16 s. 5ead90af fails 4 of 4 at PHASE=0, and 3 of 6 phases. 0df62bc1 fails in none.
Cause: as in 1. Each pause also resets that rank's `lost_since` (106), so its gaps are early again, and hold `may_one_return` (232).

## 3. No view for as long as pauses recur (V7)
`recurring_pauses_hold_off_the_view.sh`. The same cut. The whole job stops 2 s in every 6 s (or 8 s).
5ead90af: no view until the pauses end, 8 of 8 (watched for 25 or 50 s). 0df62bc1: 10 to 12.5 s, 8 of 8.
With PAUSED=keeper, 5ead90af gave no view in 3 of 7 runs, and took 19 to 23 s in the rest.
Cause: each silence resets `lost_since` (106), and silences add up to 6 s (96). So step two needs 7.5 s free of pauses, not 1.5 s.

## 4. In a large job, a pause between two reports turns the blame (V6, F7). Not a regression
`pause_between_reports_turns_the_blame.sh`. 500 ranks, about 35 s. Rank 1 pauses 2.7 s just after a report, and rank 0 is cut off
just before it wakes. Both are retired. 5ead90af 2 of 2, 0df62bc1 1 of 1, 0.4 1 of 1.
Cause: `silence_of` (93) ignores silences under `idle_report_period` + 0.5 s, which is 3 s here.
