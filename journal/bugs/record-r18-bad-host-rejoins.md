# A rank on a host that passes no blocks was retired and restarted for ever

**Found** by a model-made reading of the project's own record.

**Cause.** Each replacement was let in at once, and ended the view before it could commit.

**Fix.** After two such retirements with no commit between, the keeper refuses replacements from
that address until the next commit.

**Test.** `Suspicions.KeepAHostThatFailsTwiceOutUntilTheNextCommit`. It was not run on real
processes.

**Cost.** A program that never commits keeps that host out for good.
