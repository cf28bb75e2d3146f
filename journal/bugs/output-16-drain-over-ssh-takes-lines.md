# Over ssh, a drain gave 0 while the host still had lines

**Found.** By a model-made test of the rule for output. On a slow link, the host was switched off
with over 1,000 lines, and the job gave 0.

**Cause.** The supervisor gives a leaving rank up after 2 s, and the drain looked only at lines that
had arrived.

**Fix.** A drain waits until the agent has reported the end of each process that was started there.

**Test.** output/drain_over_ssh_takes_lines_along.sh.

**Cost.** The drain of a host that has fallen silent waits until its agent is given up.
