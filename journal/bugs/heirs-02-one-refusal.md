# One refused call ended a handover

**Found** by a model-made attempt to break [the rule for leaving](../one-rule-for-leaving.md).

**Cause.** It was taken for the end of the process, but a firewall refuses too.

**Fix.** Calls are repeated for `peer_timeout`.

**Test.** `one_refusal_ends_a_handover.sh`.

**Cost.** A leaver that needs a crashed rank waits that long, unless the rank is retired.
