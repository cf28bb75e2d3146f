# A host with SIGTERM was drained again and again, until the job had no restart left

**Found by** a model-made trial of takeovers, in a job with only `--restart` and two ranks on each host.

**How it showed.** "rank 0 has left its host as planned; restarting it" came ten times in 13 s, and the job failed.

**Cause.** With no other place, the rank was restarted on its own host. The agent there leaves only once it has no rank, and
its other rank had yet to exit, so it took the restart. The drain lasted as long as the host had ranks, and so took each new
process away again.

**Fix.** A restart never goes to an agent that has a notice. The drain ends with that agent, and the host's ranks are dealt
with together.

**Tests.** `pool/notice_spends_all_restarts` fails without the fix.
