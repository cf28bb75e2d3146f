# A graph inside a task hid a failed send

**Found** by a model-made test of the adapters' last fixes.

**Cause.** A plain `put_into` took its caller's context for the graph's. A buffer that was destroyed there passed for a task that had read the failure.

**Fix.** Only in part: a `task_group`'s context has a trait that rules it out. That of a parallel algorithm has none.

**Test.** `graphs/graph_inside_a_task_hides_failure`. `graphs/graph_inside_a_loop_hides_failure` still fails.

**What is left.** With the public interface, a copy that dies in a buffer there looks like one that a task of the graph has read. Counting only `ok()` would close the gap, and fail every graph that reads `error` instead. Reading the gateway's private pointer to its node would close it too, but [that is ruled out](../onetbb-public-interface.md).

**Cost.** One question to oneTBB for each post.
