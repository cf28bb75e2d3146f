# `attach` printed nothing of a job that had left no status

**Found.** By a model-made test of a campaign. After a power cut it gave 255 and no line, although
`errors` may have the cause.

**Cause.** It judged the folder before it sent any output.

**Fix.** It prints first. If no host answers, it prints what its own folder has.

**Test.** launcher/attach_prints_a_dead_job.sh.

**Cost.** None.
