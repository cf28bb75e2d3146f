# R1: a successful send that was not received

**Found.** Once, by the model-made scenario `history/random_load.kills`, on crowded cores. [Its record was not kept](../checks-of-0.4.md).

**Cause.** The injector gave two victims one time of death, but killed the second only after the first had exited. The checker lets a callback that died in the queue
explain a send only if that was posted at most 0.5 s after the recorded death.

To recreate it, a copy of the injector waited between the two kills. Meanwhile the second victim's workers had idle priority, on one core with two busy loops.
Each run had seed 14, `faults=kill_two`, 30 s and three shared cores.

| Wait | Load during the wait | "A successful send was received" | The same record with the true times of death |
|---|---|---|---|
| 3 s | No new flows, as with the old injector | Broken by 9 sends of 49,382 | No rule broken |
| 3 s | Goes on | Broken by 366 of 60,503 | No rule broken |
| 0.3 s | Goes on | Holds | |

So the injector's fault gives that very alarm, and no other. The lost record itself can never be checked.

**Fix.** None in the library. e2237f2f has fixed the injector. `tests/scenarios/run` now keeps the records and the log of every scenario that does not hold.

**Test.** `TrueSuccess.WithAKillAtEachStep` records each receive's entry into the ready queue in memory that outlives the receiver, and checks each success against that,
with no excuse. It holds and kills the receiver at its first read, write, push or entry, the next receiver at its second, and so on: 27 to 45 kills for each of 15 forms.
They combine receives, `at_once`, offers, subscriptions and bundles with three readers: the control thread, idle workers and loaded workers. No success was false.
With confirmations planted ahead of the push in `Engine::end_turn`, all 15 forms failed.

In one run, idle workers made 52 to 96 of each form's entries. Loaded workers made about 100 for receives and for subscriptions, 5 for offers, and none for `at_once` or bundles.

**Wrong guesses.** The wait alone gave no alarm, nor did callbacks delayed by up to 5 ms, or workers starved for only the last 0.3 s. The workers must lag while sends still arrive.

**Cost.** The 15 forms take about 4 s each.
