# ThreadSanitizer reported a race in a correct program's sum

**Found by** `ThreadSanitizer.ReportsNothingWithCooperatingWorkers`, once in a full run.

**How it showed.** A worker allocated a piece of a sum's work, and `lf-sum` freed it with no order that the sanitizer could see.

**Cause.** A collective's steps take turns through one atomic count. The library is built without the sanitizer, so it has to
announce each such handover, and this one was not announced. Other handovers nearly always hid that. There was no real race.

**Fix.** Leaving and taking the turn are now announced.

**Tests.** The same test, which shows it only rarely.
