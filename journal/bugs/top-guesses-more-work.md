# `top` said "has more work" of a rank with the same tasks as the rest

**Found** by a model-made trial. Four ranks reported equal tasks at an equal pace, and one slept between them, as for a slow disk.

**Cause.** A rank that stood out and whose tasks kept pace was taken to have more of them.

**Fix.** It says so only if the tasks fill at least an eighth of the time more than in the median rank. Otherwise it says that the rank
spends time outside its tasks. The lists in JSON are as before.

**Test.** `Load.AscribesNoMoreWorkToARankThatReportsAsMuchAsTheRest`.
