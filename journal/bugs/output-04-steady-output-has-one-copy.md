# A job that printed steadily lost lines with one host

**Found.** By a model-made test of the agents. Ranks on healthy hosts lacked hundreds of lines, and
the job gave 0.

**Cause.** The supervisor waited only for deputies that had once caught up, and under steady output
none did.

**Fix.** A line is confirmed only once another host has it. A deputy counts from when it lacks one
piece at most.

**Test.** output/steady_output_outlives_a_host.sh and the suite `Deputies`.

**Cost.** Ranks that print wait while no second host keeps up.
