# `--min-ranks` hid failures, and did not bound the last view

**Found.** By a model-made test of the operator's tools. A job without views exited with 0 after a
late failure. Another was finished by 2 of 4 ranks while their replacements were on their way.

**Cause.** A rank that was left out counted only if the last view had it, and only ranks that the
launcher had left out counted against the limit.

**Fix.** The status is now [one function](../job-status.md) of the exits and the log. Only a view
that began without the rank, before any final commit, makes up for leaving it out. A last view below
`--min-ranks` fails the job.

**Test.** `JobStatus` and `JobEnd.AJobWithoutViewsCannotGoOnWithoutARank`.

**Cost.** `--min-ranks` lets a job without views run on, but no longer lets it succeed.
