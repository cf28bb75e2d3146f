# `landfall drain` failed at once if it began in a hiccup

**Found.** By a model-made test of the message path under faults.

**Showed.** The command's host was cut off for 3 s. A drain `--within 60` gave 1 with "no supervisor
of that job answers". `landfall add` shares the code.

**Cause.** Later calls were repeated, but the first was not.

**Fix.** The first call is repeated for 10 s, or for `--within` if that is less.

**Test.** `pool/drain_outlasts_a_hiccup`.

**Cost.** On the folder of a job that has ended, the command fails after 10 s in place of one.
