# A rank that is back in time for a third stage is thrown out (open)

**Found** by [a model-made test](../finds/silences.md) of the keeper's latest fixes.

**Cause.** Under `landfall keeper`, a rank that has waited 4 s for a stage reads the log. It leaves out each rank that the last
stage began without, even one that has come, and even itself (`leave_out_closed_vacancies` in src/membership/join.cpp).
So the rank is let in only if all come within those 4 s.

**No fix was built.** The plain rule is to leave out only ranks that have not come. But each rank decides at a time of its own.
One may leave out rank 0 and become the root, while a later one has met rank 0 and reports to it. The two roots then wait for
each other until `join_timeout`, and the whole stage fails. Today it loses one rank that the job had already done without.
A fix needs one decision for all, such as an entry in the log.

**Test.** `silences/rank_back_in_time_is_thrown_out`, which is expected to fail.
