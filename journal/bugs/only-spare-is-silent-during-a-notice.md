# The only spare's hiccup made a notice end the job

**Found.** By a model-made review. A test then showed it.

**Showed.** A host got SIGTERM, and the only spare was cut off for 4 s just as the rank's next
process started there. The job gave 1.

**Cause.** A silence of 2.5 s counted as the loss of the successor, and of its host.

**Fix.** A short silence is not held against the host. The successor stays if its rank must go
anyway and has no other spare.

**Test.** `agents/only_spare_has_a_hiccup`.

**Cost.** None: in that case a dead successor leaves the rank no worse off.
