# The arguments of handlers, and of callbacks without captures, ended under their OpenMP tasks

**Found** by a model's reading of [the earlier fix](graphs-12-tasks-lose-arguments.md). On the old code a sum was 24 instead of 36,
and a task that read its `const Message&` crashed.

**Cause.** A handler's argument was a parameter of `std::function`, on the stack. No `CallScope` heard of a callback without captures.

**Fix.** Handlers get an rvalue reference, to an argument that the scope keeps. Callbacks without captures are kept like others.

**Tests.** `graphs/task_loses_handlers_argument` and `graphs/task_loses_plain_callbacks_argument`.

**Wrong guesses.** Both were dropped before they were built, and each has a case in those scripts.

- That keeping a `Message` is enough. It would hold its subscription's room, and tasks that need later messages would hang. So its
  room goes back when the handler returns, as before, unless the program has moved it.
- That a callback without captures may hide its own calls from the scope. It does not own what it calls.

**Cost.** In a team, one allocation for each call of a handler, and two for a message. One command to the engine for each message
that is kept. Such messages are outside the subscription's limits, as a copy would be. An undecided `Offer` that is taken by
reference is rejected only after the tasks. The two handler types changed, so programs must be compiled again. Not timed.

**Left.** Under Clang nothing tells when tasks have ended, short of a wait that [hangs other programs](../closures-without-a-wait.md).
A task that shares an argument or a capture there outlives it: `graphs/clangs_task_loses_what_it_shares`.

**Undone** for messages and offers, since it brought [two regressions](frames-five-regressions.md).
