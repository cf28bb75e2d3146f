# ThreadSanitizer reported a race in a correct program's sum

**Found by** `ThreadSanitizer.ReportsNothingWithCooperatingWorkers`, in a full run.

**How it showed.** A worker allocated a piece of a sum's work, and `lf-sum` freed it with no order that the sanitizer could see.

**Cause.** A collective's steps take turns through one atomic count. The library is built without the sanitizer, so it has to
announce each such handover, and this one was not announced. There was no real race.

**Fix.** Leaving and taking the turn are now announced.

**Tests.** On busy cores that test failed 49 of 99 runs before the fix, and none of 109 after.
