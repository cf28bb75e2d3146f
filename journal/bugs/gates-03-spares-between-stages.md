# A spare took a living script's rank, or failed before its stage began

**Found.** By a model-made test of the launcher's fixes. Both came with the fix of sites-08.

**Cause.** It claimed any retired rank after `peer_timeout`, and looked for rivals in a folder that need not
exist yet.

**Fix.** The wait and the look are gone. It claims only a rank that the operator has declared dead.

**Test.** gates/spare_takes_a_living_scripts_rank.sh and early_spare_fails_between_stages.sh.

**Cost.** It needs a job folder.
