# A cancelled flow graph dropped a failed send

**Found.** By a model-made test of [endings](../finds/endings.md).

**Cause.** `try_put` succeeds on a cancelled graph, whose tasks are then dropped. A cancel just after the put drops them too.

**Fix.** The failed `Completion` carries a witness, which hears of each call of `ok()` and of each copy's end. The failure
goes to a drain unless it was checked, or every copy ended in a task of the running graph. That needs no handle of the graph, so
it covers a plain `put_into`.

**Test.** `endings/cancelled_graph_drops_failed_send`, and `OneTbbFailedSend` with both ways of posting.

**Wrong guesses.** The first fix gave the graph a task of its own beside the successor's. A cancel between the two lost the
failure, or [reported it twice](teams-06-handled-send.md). Putting from inside that task still lost it. oneTBB shows no
difference between a task that was dropped and one that ran and cancelled.

**Cost.** A `Completion` has 16 more bytes. A node that never calls `ok()` on a failure, and then cancels or keeps a copy,
has it reported a second time.
