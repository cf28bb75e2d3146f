# The last host got only one copy

**Found** by a model-made test of the core.

**Cause.** Hosts were told apart as in the view, leavers included.

**Fix.** Only those that stay count. On one host, each process is one.

**Test.** `last_host_gets_one_copy.sh`.

**Cost.** See [the rule](../one-rule-for-leaving.md).
