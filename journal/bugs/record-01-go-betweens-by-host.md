# One dead link kept a job of 12 ranks a host from starting

**Found** by a model-made test of detours: find 1 of [its finds](../finds/record.md).

**Cause.** Only siblings in the tree were asked to pass a report on, and those share the two hosts.

**Fix.** `GoBetweens` takes one rank of each host. It passes the report to the ward's parent, which sends it
the roster, so it may itself be below the ward. A parent's answer counts what it holds of the caller's
subtree, so a lost report or a failed call back also starts the search.

**Test.** `record/no_start_with_many_ranks_on_a_host`, and three other forms that failed before:
`no_start_when_large_packets_drop`, `no_start_when_only_descendants_can_help` and
`no_start_behind_a_firewall`.

**Cost.** Up to four calls a second from a rank whose parent cannot be reached, in place of one.
