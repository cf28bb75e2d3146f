# When a replacement's `join` may return

## The problem

`join` gave up on silent ranks after 4 s, and left them to their leases. A lease cannot cover a rank that still hears
the old process, one that is stopped between its check and its push, or one whose clocks miss a pause.
[The design](../docs/design/failures.md#fencing) has the rule that took its place. `tests/model/fence.pml` checked it
before it was code.

## Options

| Option | Outcome |
|---|---|
| Wait for silent ranks only if the old process may be alive | Covers the partition alone. The last holder may also have died in mid-join, with an older one alive |
| Wait for every rank, and fence at once | Safe. But a `join` that then fails has evicted a healthy process, and has left the survivors' `readmit` waiting for two minutes (`FENCE_AT_ONCE`). The simulator also showed a third rank's send waiting on it for too long |
| First ask everybody, then fence | Ranks of a dead host wait for each other's old processes for ever (`NO_CLAIMS`) |
| The same, and survivors pass on who is waiting | **Chosen** |
| Leave the old process out of it | With no survivor in common, two replacements miss each other (`CLAIMANT_UNTOLD`, `OLD_IS_HIDDEN`) |
| Tell the old process first | When all ranks are replaced at once, no running rank is left to accept anybody. Reasoned, not run |
| Believe lasting refusals | A firewall sends them too (`ANY_REFUSAL`). They count only with a witness on that host, or where the lease must have run out |
| Believe no refusal from another host | Needs no lease. But a rank that crashed alone on its host would block every replacement |
| Accept an acknowledgement by relay | Not built. A replacement that cannot reach a rank could not work with it either |

Leases stay, since the rule for refusals stands on them.
