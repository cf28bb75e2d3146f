# Collectives on a scheduler that is late, or reorders

Since 0.6 [the steps are no jobs](only-the-programs-code-needs-a-worker.md). The alarm and the numbering stay.

A collective's steps are jobs. The first design leaned on their order in three places, and each gave a wrong
answer: see bugs [109](bugs/109-collectives-made-again.md), [110](bugs/110-multicast-relays-a-hole.md) and
[111](bugs/111-multicast-previous-incarnation.md). The options below were weighed on paper, and only the
chosen ones were built.

## Who reacts to a failure

| Option | Verdict |
|---|---|
| Run every step on the control thread, and only the combining function on a worker | It gives order by construction. But a poster that is pre-empted inside the operation's lock would stop the control thread, and a step of 256 posts is a long turn |
| Revoke on a restart for multicasts too | It ends channels that survive a restart today, and does nothing for a late error |
| **The node revokes, and raises a flag that stops further posts** | Chosen. It is two fields of a post, and the steps stay where they were |

## Numbering reductions across objects

| Option | Verdict |
|---|---|
| One counter for each channel | Ranks that took part in different groups would count differently, and hang |
| One for each channel and group, kept for good | A replacement counts from 0, so a new `Collectives` on an old channel would hang where it works today |
| The same, kept while anything is pending | Whether something is pending differs from rank to rank |
| **Count from the start in each object, and wait for the earlier operation with the same tags** | Chosen. It needs no agreement |
