# A rank that closed and then failed was never left out or replaced

**Found** by a model-made test of cases from public reports ([find 8](../finds/public.md)).

**Cause.** The log had it as finished, and a finished process could not be retired.

**Fix.** In the newest job it can.

**Test.** `public/closed_then_failed_stalls_stage`, `public/closed_then_failed_gets_no_spare`.

**Cost.** None.
