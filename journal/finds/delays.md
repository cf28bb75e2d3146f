# Finds in the change to arbiter.cpp

Model-made, on 106d3798. Both are [fixed](../bugs/blames-01-pauses-turn-the-blame.md), and the script is in tests/faults/pauses.

## 1. Short pauses add up, and the view after a lost host comes later than views.md allows

- Promise: V7, and views.md#who-is-retired: "both steps can wait longer by as much as that silence lasted".
- Steps: of three ranks, rank 1 is paused four times for 1.6 s, 1 s apart. 2 s later rank 2's host is lost.
- Result: the view comes after 14.3 s (3 of 3). The text allows 8.7 + 2.6 s. Before the change: 8.7 to 8.9 s. Control: 8.9 s.
- WHOLE=7 (one stop of the whole job): 14.7 s (2 of 2). views.md allows that, but chaos.md:160 and simulation.md:79 say 12 s.
- Cause: arbiter.cpp:96 adds up silences, and lines 179-183 apply the longest of any rank for 18 s. The manual says neither.
- Release 0.4: not run. The code is new.
- Script: short_pauses_add_up_and_delay_the_view.sh

## 2. `landfall chaos views` now fails its own rule `resumes_in_time` (the worse of the two)

- Promise: chaos.md:160, work resumes 12 s after a lost host.
- Steps: `landfall chaos views --seed S --ranks 5 --seconds 110`, with S of 1, 3 or 6. No script is needed.
- Result: exit 1, "after lost_host of ...: no work for 13.0 s", in 3 of 7 seeds. The tool stops looking at 13 s.
  Before the change, the same 7 seeds pass, and the slowest takes 9.1 s.
- Likely cause: the `delay` of arbiter.cpp:179-183 from an earlier fault, against tools/chaos/views/campaign.cpp's
  `time_after_a_loss_us`. The records were not traced. The script of find 1 shows the same effect alone.
- Release 0.4: not run.
