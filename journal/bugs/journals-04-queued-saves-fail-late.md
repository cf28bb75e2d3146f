# Queued saves failed 12 and 18 s after a member's death

**Found** by a model-made test of checkpoints.

**Cause.** Each repeated the first save's failed commit, and waited `peer_timeout` for a keeper that was down.

**Fix.** The members meet before they repeat a commit, and that fails at once if one is lost.

**Test.** `journals/queued_saves_outlive_a_lost_member`.

**Wrong guesses.** `require_view` would be cheaper. But a callback sets its flag, and the next save may start first.

**Cost.** One allreduce in a call that follows a failed commit.
