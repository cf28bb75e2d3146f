# The sum of send latencies overflowed

**Found.** By a model-made test, which got a negative `landfall_send_latency_seconds_sum`.

**Cause.** It was kept in signed nanoseconds, which 50,000 sends in flight to one peer fill in 51
hours.

**Fix.** It is kept in microseconds, which last 5.8 years at that depth.

**Test.** `LatencySum.HoldsAYearOfFiftyThousandSendsInFlight`. It checks the type's range, which was
292 years in all.

**Cost.** `Histogram::sum` changes its unit, so programs must be compiled again.
