# A graph inside a task hid a failed send

**Found** by a model-made test of the adapters' last fixes.

**Cause.** A plain `put_into` took its caller's context for the graph's. A buffer that was destroyed there passed for a task that had read the failure.

**Fix.** Only in part: a `task_group`'s context has a trait that rules it out. That of a parallel algorithm has none.

**Test.** `graphs/graph_inside_a_task_hides_failure`. `graphs/graph_inside_a_loop_hides_failure` still fails.

**What is left.** With the public interface, a copy that dies in a buffer there looks like one that a task of the graph has read. Counting only `ok()` would close the gap, and fail every graph that reads `error` instead. Reading the gateway's private pointer to its node would close it too, but [that is ruled out](../onetbb-public-interface.md).

**Cost.** One question to oneTBB for each post.

## A second attempt

[This patch](../patches/graph-context-on-a-stack.patch) rules out a context that lies on the thread's stack, as a parallel algorithm's does.
It was not shipped, since it mends one form in three and breaks a program that is right.

| The graph | Before | With the patch |
|---|---|---|
| Is cancelled inside a `parallel_for`, on the loop's own thread | Unreported | Reported |
| The same, in an iteration that another thread has stolen | Unreported | Unreported |
| Is cancelled inside another graph's node | Unreported | Unreported |
| Was given a context on the stack, and handles the failure by reading `error.code` | Reported again in 0 of 20 | In 20 of 20 |

In the last two rows Landfall sees the post in some graph's context, and the failure's last copy end in that context, with no cancel of it and no
call of `ok()`. One needs a report and the other must have none.
