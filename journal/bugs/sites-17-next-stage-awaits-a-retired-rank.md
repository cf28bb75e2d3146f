# Under `landfall keeper`, a stage failed for a rank that the last had gone on without

**Found** by a model-made test of a site's operations, as [a lead](../finds/sites.md).

**Cause.** Only `landfall run` says in the log that a vacancy will stay. Nothing else knows that a script has ended.

**Fix.** A rank whose `join_timeout` is over reads the log. If the last stage's views went on without each missing
rank, it leaves those out and waits for the others to do the same. The founding records that, and later stages look
for it after four rounds of waiting.

**Wrong guesses.** That the keeper could close the vacancy. A script may outlive its retired program and come to the
next stage, as in `retired_abort_bars_later_stages.sh`. A shorter wait would shut out a script that gets in today.

**Test.** `keeper/next_stage_awaits_a_retired_rank.sh`, and its form for a list of hosts.

**Cost.** The job waits one `join_timeout` after each stage that has lost ranks for good.
