# Model-made finds: pledges

Scripts 1 to 4: BUG in 4 of 4 runs at once, OK in 2 of 2 controls, OK on the code from before. Each script's head has the steps.

1. **retired_abort_bars_later_stages.sh** (V14; new). No folder, no copy. A process retired in stage one wakes after a keeper restart in
   stage two, restores its stale log of stage one, and aborts. That seat never becomes sure, so the abort stays due, and
   `Desk::take_offer` (desk.cpp:193) refuses every later founding, although the keeper is sure of a later stage.
2. **dead_word_retires_nobody.sh** (V13; new). Late keeper, no views, all ranks restarted once. Rank 0 crashes. `retire --dead --last-commit none`
   exits with 0 and makes no entry, and the next restart fails at join_timeout. `awaited_founders` (tools/cli/membership.cpp:190) takes "not
   unheard" for "heard", but `Mandate::unheard` also leaves out a replacement that the keeper saw crash. Line 130 then drops the rank.
3. **restart_under_late_keeper_gets_no_view.sh** (new, but keeper.md states the rule). One crash of rank 0 of two, restarted on its own
   host through the running keeper: `no_keeper` until an operator acts. `Mandate::rival_founders` counts a founder that this keeper itself replaced.
4. **refused_word_retires_the_rank.sh** (minor; the option is new). A wrong `--last-commit` exits with 1, but `declare_dead`
   (tools/cli/membership.cpp:138) was sent first, so the keeper retires the rank and the rest go on.
5. **stale_stage_misleads_retire.sh** (V13; 4 of 4, controls 2 of 2; also in the code from before, but not in the release). As 1, with no abort.
   The stale stage is restored last, so `log_.jobs().back()` (tools/cli/membership.cpp:123) is the wrong stage. `retire` fails, and names healthy
   ranks as unheard. In one run after the abort of 1, the true `--last-commit 2` was refused, `none` was taken, and the retired process's
   abort was then entered and ended the last rank of stage two with 7.

