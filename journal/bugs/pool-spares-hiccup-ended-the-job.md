# A spare's hiccup made the job fail at the next crash

**Found.** By a model-made random history.

**Showed.** The only spare was cut off for 4 s. A rank crashed 2 s later, and the job failed. It
then said that the spare was ready.

**Cause.** A silence of 2.5 s counted as a loss, with a pause that doubled each time.

**Fix.** A spare is lost when its agent is, or after 8.5 s of silence. Until then it is only passed
over. A job that would otherwise fail takes a host that is heard during its pause, or else a spare
that is silent.

**Test.** `pool/spares_hiccup_ends_no_job`.

**Cost.** A job whose last spare has just died fails about half a minute later than it did.
