# The ledger kept every roster of every stage

**Found** by a model-made test of a job's age, after [a first fix](large-ledger-ends-all-takeovers.md) had only let a large ledger
travel. With stages of size 512, the supervisor grew by 0.5 MB for each, and a rank by 0.19 MB. Each restarted rank, and each rank of a
job with `--max-ranks`, read all earlier rosters again at every stage.

**Cause.** Nothing ever left the log but old commits. The status looks at ranks in any earlier stage, so none could just be dropped.

**Fix.** A launcher's keeper enters a summary of each stage that is long over, and a log in memory then frees that stage's entries. The
status asks every stage the same few questions, which a summary can answer too. See [the design](../a-week-in-an-hour.md#old-stages).

**Tests.** `Summaries.*`, `pool/old_stages_are_summed_up.sh`, and each story of `JobStatus` again with all its stages summed up.

**Cost.** One more entry for each stage. The log has a new kind of entry, which no file holds. A program notes that it uses views, since
a summary does not name each founder.
