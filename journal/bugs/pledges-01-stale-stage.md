# A stale stage barred later ones, and misled `retire`

**Found** by [a model-made test](../finds/pledges.md) of the keeper's fixes: its finds 1 and 5.

**Cause.** A retired process gave a restarted keeper an earlier stage, which so came last in the log. Its abort then
kept stages out, and `retire` took it for the running one. `--last-commit` was checked against that stage, but
excused ranks in all.

**Fix.** Such an abort bars nothing once ranks have made the keeper sure of another stage. `retire` uses the last
stage of which the keeper hears most ranks, and the operator's word covers only that.

**Test.** `retired_abort_bars_later_stages.sh`, `stale_stage_misleads_retire.sh`.

**Cost.** One call.
