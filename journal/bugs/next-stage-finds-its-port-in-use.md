# A spare's next stage failed on a port that the last stage still had

**Found** by a model-made test, `launcher/hosts_file_stage_misses_spare`, which failed once on crowded cores.

**How it showed.** The second stage said "port 24601 of rank 1 is in use by another process", and the other ranks waited for it in vain.

**Cause,** as read from that log. One spare had taken rank 1 in the first stage. The idle spare ended sooner, and took rank 1 in the second, while
the first still listened on that rank's port. A founder gave up on a taken port at once.

**Fix.** It tries again for 1 s.

**Test.** `HostsFile.ARankWaitsForItsPortWhileTheLastStageCloses`.

**Cost.** The error for a port that another job has comes 1 s later.
