# `attach` waited for good on a host whose agent was stopped

**Found.** By a model-made test of the agents. The job had ended, and other hosts had its status.

**Cause.** A held lock counted as a copy that is kept up.

**Fix.** A deputy touches that file with each errand. After 8 s without a change, `attach` tries the
next host. That is never taken for the job's end, and no two clocks are compared.

**Test.** launcher/attach_leaves_a_stopped_host.sh.

**Cost.** None.
