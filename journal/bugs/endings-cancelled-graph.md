# A cancelled flow graph dropped a failed send

**Found.** By a model-made test of [endings](../finds/endings.md).

**Cause.** `try_put` succeeds on a cancelled graph, whose tasks are then dropped.

**Fix.** A `SendNode` first gives the graph a task of its own. If that is dropped, the failure goes to a
drain. A gateway does not tell its graph, so a plain `put_into` cannot do this. A cancel that comes between
the two tasks still drops the failure, or has it reported twice.

**Test.** `endings/cancelled_graph_drops_failed_send`.

**Cost.** One task for each failed send.
