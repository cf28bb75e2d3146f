# A job that had just grown could not outlive its first host

**Found.** By `pool/lone_first_host_founds_a_second_job`, which failed once on crowded cores.

**Showed.** Two ranks on one host grew to five on four. The first host lost power just after the
first step of that view, and nobody took over.

**Cause.** A host's weight in an election is its ranks, and the supervisor adopts a rank at its next
look, up to 100 ms after the plan is applied. The view had begun by then.

**Fix.** Each plan entry wakes the supervisor, so the weights are entered while the ranks join. That
narrows the gap to the supervisor's wait for a core. No view waits for the weights.

**Test.** That script. It shows the gap only by chance.

**Cost.** One more look for each plan entry.
