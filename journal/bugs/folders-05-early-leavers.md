# Ranks that left early, without `finish`, failed the job

**Found** by a model-made attempt to break the new rules for checkpoints.

**Cause.** The fix of public 2 ended the view although both copies of a part had left, and the next
`restore` failed.

**Fix.** The view then goes on. Renewing copies without a new view was not built: in a job that is
ending, the last ranks would fetch everybody's parts.

**Test.** `TheViewGoesOnIfBothCopiesOfAPartHaveLeft`.

**Cost.** None.
