# A late rank asks for a save

**The problem.** A rank that leaves as planned stays open for its next process. If that is over 10 s
late, a view begins without it, and its `join` later undoes all work since the last save. Three
scripts showed it with no fault at all.

**Options.** They were compared by reading, and only the last was built.

| Option | Why not |
|---|---|
| Let the view wait for good | One slow host would stop a job that can do without it |
| The supervisor closes the vacancy once a view has begun, and makes the process a successor | It looks every 100 ms, so a `join` can slip in between. Closing also tells saves that the job no longer misses the rank, and makes the next stage and a resume leave it out |
| Every late replacement waits for a save | A program with only plain commits never answers a notice, so its restarts would never get in |
| **The process asks by itself, if the plan opened its rank** | Chosen |

The process tests the log in the step that would append its entry, so there is no race with the
view. It enters the open vacancy as `due`, which a successor could do already. Only a program that
answers notices can have had a planned departure, so it will answer this one too.

**What was easy to miss.** The keeper's 10 s for that rank have long passed, so they begin again when
the plan is applied. Otherwise the next view would miss the rank again. And a job with only
`--min-ranks` gave no time at all, since it had no replacements before `landfall add` existed.
