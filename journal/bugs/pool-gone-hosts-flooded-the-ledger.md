# Hosts that were gone for good loaded the supervisor for the rest of the job

**Found.** By a model-made test of a job's age.

**Showed.** With 100 hosts at work and 140 gone, the supervisor's host sent 7 to 9 MB/s in place of
0.2.

**Cause.** Each try to reach a lost host changed a timer in the one page that had all absences, and
that page went to every agent. The tries never slowed down.

**Fix.** Each host has a page of its own, with no timer of the tries. The pause between two is a
twentieth of the absence, from 5 s to 5 minutes.

**Test.** `SpareBerths.TriesOfALostHostChangeNoPageAndBecomeRare`.

**Cost.** A host that returns after hours waits up to 5 minutes, unless `landfall add` names it.
