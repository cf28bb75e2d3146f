# Two replaced processes go on exchanging messages behind a cut

**Found** by a model-made test: find 13 of [its finds](../finds/leads.md). Ranks 3 and 4 were cut off and replaced, and the old
rank 3's send to the old rank 4 still succeeded.

**Cause.** Take two runs in which those two lose their links to all others, the keeper included. In the first, the other hosts
have lost power. In the second, the others run on and replace them. The two see the same packets at the same times in both, so they
act alike. While any survivors were promised to go on, the send had to succeed, and the bug was left open.

**Fix.** That promise is given up: [only a majority goes on](../only-a-majority.md). A process needs a lease to complete a receive,
and the replacement waits for it to run out.

**Tests.** `leads/replaced_pair_goes_on`, `leads/woken_pair_confirms`, and `Majority.*` in the simulator's scripts.

**What would not do.** A lease from the keeper alone stops every job whose keeper is down. A job folder that both can still read
would tell the runs apart, but a cut may take its mount too, and every rank would have to poll it.
