# A rank left before the job had decided to close

**Found.** By the full CI, in `pool/notice_finds_a_useless_spare`, once failed logins were repeated.

**Showed.** In 2 of 6 runs the job failed with a few steps more than its folder had.

**Cause.** The look that withdrew a failed successor also planned its rank's departure. If a save
came before the next look, the job never closed, and the others worked on until they were ended.

**Fix.** That look plans nothing, and the next closes the job first.

**Test.** `pool/notice_finds_a_useless_spare`.

**Cost.** The departure comes one look later.
