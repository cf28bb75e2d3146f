# Parked sends behind a synchronous one never got room

**Found.** By a model-made test of [teams](../finds/teams.md).

**Cause.** A receiver can ask only for the oldest parked message of a tag, and a synchronous one must wait for its receive.

**Fix.** Synchronous sends park on a channel of their own. Receives still end in the order of sending.

**Test.** `teams/barrier_behind_synchronous_send_hangs`.

**Cost.** A communicator's hash has 28 bits, and not 29.
