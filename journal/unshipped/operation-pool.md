# Giving the pool's memory back

This is part of the attempt in [one-data-path.md](one-data-path.md), which has not shipped.

## The problem

Operations come from a pool that was never freed, since a callback can outlive its node and an id must be
safe to look up for ever. After a burst of 500,000 sends, 180 to 333 MiB stayed with each rank.

## Options

- **`malloc` for each.** Ids would need a table of their own, and the heap keeps the memory all the same.
- **`malloc_trim`.** It locks each of the program's arenas in turn, which is no way for a guest to behave.
- **Sweep the free list.** It runs through the slots, so finding free pages takes a cache miss for each.
- **Groups of 64 slots with a word of free bits** (kept). A group that is all free shows at a glance. Trimming
  takes its slots as any thread would, drops the pages, and gives the slots back, so it needs no lock. The
  group keeps the highest count of uses, so that no id comes back.

## Result

MiB above the start, at the sender and at the receiver, 10 s after 500,000 sends of 8 bytes were received
late. One run each, on loopback.

| Tags | Before | Now |
|---|---|---|
| One | 253, 180 | 4, 24 |
| All different | 333, 253 | 84, 134 |

What stays has been freed to `malloc`: the tables' entries and the early arrivals.

The first version read a slot's count of uses to see whether its page was fresh. That mapped the shared zero
page, and the write that followed replaced it and interrupted every core: 47% of a posting thread's samples
in `early tiny`. A bit in the group now says which slots have been written.
