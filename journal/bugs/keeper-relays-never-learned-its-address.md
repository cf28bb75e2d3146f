# Ranks put nobody through to the keeper, if its first answer had been lost

**Found** by the seeds 7007658 and 8005249 of `simulate-plane`. The keeper was restarted as the job began, a link to it died, and
the healthy ranks behind that link were retired.

**Cause.** A rank told its router the keeper's address only if one successful call had changed it. A call that got through the
handshake and then failed had changed it already.

**Fix.** The rank compares the address with the one that it last gave the router.

**Test.** `AWholeJob.RelaysToAKeeperWhoseFirstAnswerWasLost` has both seeds, which fail without the fix.
