# Tasks of a plug-in's callbacks read freed captures

**Found.** By a model-made test of [the adapters' fixes](../finds/teams.md).

**Cause.** The variable that leads a callback to its task group was inline, and the library did not export it. So a
plug-in had its own, which stayed null.

**Fix.** The library defines it.

**Test.** `teams/plugin_tasks_lose_captures`.

**Cost.** One indirect load for each callback with captures. It was not timed by itself.
