# A get's blocks stayed pinned for OpenMP tasks that did not use them

**Found** by a model-made test of [the adapters](../finds/handlers.md). Later gets waited for room for ever. Release 0.4 is right.

**Cause.** Under GCC, every argument that a callback takes by reference was kept until its tasks had ended.
[The last fix](frames-five-regressions.md) took that back only for the handlers of messages and offers.

**Fix.** An argument that can hold up other operations ends with the call: a get's `Pinned` blocks, and a `Message` or an `Offer` that
the program passes through a `Function` of its own.

**Test.** `handlers/kept_pins_fill_the_cache`.

**Cost.** As in 0.4, a task must not share such an argument after its callback has returned. A `Pinned` can be copied, which
`firstprivate` does. `graphs/task_loses_handlers_argument`, which is expected to fail, has that case.

**Not built.** Keeping the pin but not counting it would lift the cache's bound on memory, as it did for messages.

**Two scripts were changed with it.** `graphs/clangs_task_loses_what_it_shares` used a `Message`, which ends under every compiler, and
now uses a `Completion`. It and `graphs/task_loses_handlers_argument` ended at their first case, and now run them all.
