# One killed supervisor and an outage ended the job

**Found.** By a model-made test of the fixes to the takeover. 0.6 did not have it.

**Showed.** The supervisor was killed as the switch went out for 25 s. In 9 of 16 jobs its own host
then won the election, and ended the job as if a supervisor had failed on every host.

**Cause.** A winner whose supervisor had failed took its win for a sign that no other host could.
But the time for which it stands last runs out during an outage.

**Fix.** It ends the job only after a second failure of its own.

**Test.** `launcher/one_failed_supervisor_ends_the_job`.

**Cost.** None.
