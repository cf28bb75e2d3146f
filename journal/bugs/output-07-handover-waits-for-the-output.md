# A handover stopped the keeper while it waited for the output

**Found.** By model-made tests of the agents and of the limits. With output that nobody read, no
save ever succeeded again. With a large output, none did for two minutes.

**Cause.** The supervisor printed and copied all output under the log's lock.

**Fix.** It waits 2 s at most, and only for the lines in hand. The next supervisor fetches the rest
from the old holders.

**Test.** output/unread_output_is_handed_over.sh and output/drain_takes_no_output_along.sh.

**Cost.** Lines that take longer may come twice.
