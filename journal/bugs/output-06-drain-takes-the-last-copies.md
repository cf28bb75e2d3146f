# A drain took the last copies of the output

**Found.** By model-made tests of the limits and of drains. One drain named the five hosts that kept
the folder. `attach` then gave 0 and no line.

**Cause.** Hosts that were going counted as deputies, and nobody asked about the copies before they
were released.

**Fix.** New deputies are chosen when the drain begins. It ends once two hosts that stay have all,
or fails at its deadline. An agent that has had SIGTERM stays until it is dismissed, for 25 s at
most. It keeps its vote meanwhile, or it would not hear of the next supervisor. A restart on
its host is put off too, since that gives the agent up.

**Test.** output/drain_takes_no_output_along.sh, and the two others of that ending.

**Cost.** A drain takes as long as the copying.
