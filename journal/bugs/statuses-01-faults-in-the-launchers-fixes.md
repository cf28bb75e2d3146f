# Nine faults in the launcher's fixes

**Found.** By a model-made test of those fixes. (1) A user's folder that held only checkpoints was
emptied. (2) `replay` hung if only some ranks traced. (3) A working rank with a stopped child was
killed. (4) Rows that all end in a comma were refused. (5) Under Slurm, an abort behind a pipe gave
0. (6) A lone rank behind a wrapper started afresh. (7) A tool's abort ended the rank's job. (8) A
terminal mixed echoed pulses into lines. (9) Two short outages ended a job.

**Cause.** Each rule took a sign for more than it showed. Only (5) was in a release.

**Fix.** (1) Only a folder with the launcher's mark is taken over. (2) All ranks pass the barrier.
(3) A stopped child counts only if it has a node. (4) A row is ambiguous only if it would still be
whole. (5) The log is always read. (6) A restarted lone program without a stage is refused once
another has run. (7) A job of one leaves no notes. (8) The host turns echo off. (9) Probes count for
two minutes, and ssh's own limit is 156 s. These replace what the entries operator 1 and 4, and user
1 and 6, say.

**Test.** The scripts of tests/faults/statuses.

**Cost.** A lone rank behind a wrapper needs `--stage` to outlive a kill after its final commit. A
dead connection to a host that answers probes takes 150 s to fail, and so does a lost host whose
output nobody reads.
