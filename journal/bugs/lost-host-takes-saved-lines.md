# A lost host took the lines of saved steps along, and the job gave 0

**Found** by a model-made test of the output. An agent was stopped while its rank printed and saved, and the host was then lost.

**Cause.** Only `finish` waited for the output. A saved step is not done again, so nothing printed its lines a second time.

**Fix.** A save waits until the supervisor has printed what the rank had flushed, or knows how much of that it lacks.
[The design](../output-outlives-the-checkpoint.md#lines-of-saved-steps) has the options.

**Test.** `output/lost_agent_takes_saved_steps_lines` and `output/unread_lines_go_with_their_host`. The first used to accept a failed job,
and to demand the line of the step that was never saved. Nobody can know of that one. It now demands 0, and each line of a saved step.

**Cost.** A save just after a line waits for one round trip, and in a lasting job for a sync. While an agent is stopped or cut off, so are the
saves of its printing ranks, for up to 34 s. While nobody reads, such a save takes up to 0.25 s more.
[That is still open](dead-link-stalls-saves.md). A step of a detached job that printed a line at first took 52 ms, since TCP held back the
supervisor's small messages. It now takes 9 ms, and took 5 before this fix (medians of 4 s, four hosts as namespaces).
