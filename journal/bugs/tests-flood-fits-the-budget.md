# A test's flood fits the early budget by chance

**Found by** a run of CI: `launcher/alert_misses_full_budget` ended with "nothing was refused".

**Cause.** The test was wrong. Its 50,000 records of 4 KiB fill the budget only if they go at once. The receiver's peak was 51,660,416 bytes, which is 4,800 whole
records and 45,200 announcements to within 0.001%. So the stream had overflowed into bundles, and all of it fitted. Nobody was held back, and no alert was due.

**Fix.** The test sends 100,000, whose announcements alone exceed what one sender may hold. Its limits and checks are the same.
