# A cancel walked a deep queue in one step

**Found.** By reading, as a lead of a model-made review.

**Cause.** A cancel takes the later receives of the other queues on its tag. It found the first of them by walking from the
queue's end, and no record moved meanwhile.

**Fix.** One receive in 1,024 of a queue is kept in a sorted map, and the walk starts from the next of those.

**Test.** `DeepQueue.IsNotWalkedByACancel` fails without the fix.

**Limit.** A cancel still looks at each distinct set of sources on its tag in one step.
