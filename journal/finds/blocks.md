# The store's lines, and refused posts

Each showed in 4 of 4 runs, and its control held in 3 of 3.

## 1. urgent_get_behind_two_priorities.sh (new; store.hpp: "higher goes first ... on the network"; store 11)
- At 1 Gbit/s, a rank gets 128 tiles of 16 MiB at priority 0, then 128 at priority 1, then 64 KiB at priority 1000. That takes 18 s or
  more. The release takes under 0.1 s, and so does the control with 120 of each.
- Cause: src/store/relay/downloads.cpp:42. Once 256 fetches have joined, no priority passes, and the tiles share the link, so they end late.
- Rule: a fetch that is more urgent than all that have joined always joins, or takes the place of the least urgent (`Leave`, and back in line).

## 2. slow_blocks_hold_other_gets.sh (new; T7)
- A rank gets 128 blocks whose pages take 12 s to come, and 3 s later an ordinary block of that owner. That waits for the pages, 9 s.
  The release takes under 0.1 s, and the control with 120 about as long.
- Cause: downloads.cpp:9, :43. Fetches that stand still keep their places among the 128.
- Rule: a line in which nothing has arrived for a while lets more join.

## 3. other_gather_passes_for_repeat.sh (interface.md#refused-posts: "any other post on that tag revokes the channel")
- `send_gather({prefix, A})` is refused at the limit. After its callback has started, `send_gather({prefix, B})` is taken for its repeat,
  and A's receive succeeds with B. With another first piece the channel is revoked. The release gives B too, but had no such rule.
  design.md is kept to the letter, since the callback had started.
- Cause: src/node/refusals.cpp:19-22, :56-57 compare only the first piece's address and the total size. By reading, the same goes for any
  two `buffer_follows` posts, for a row and a column that start at one element, and for receives from two different sets of sources.
- Rule: compare all pieces, strides and sources, or let only a post with one piece and one peer be repeated.

## 4. waiting_ask_loses_priority.sh (store 11, which is half fixed; the release has it too)
- At 100 Mbit/s, a rank posts a get of priority 1000 and 40,000 of priority 0, all of 4 KiB. The owner then publishes the blocks, the
  urgent one last. It ends after all the others, 11.5 s after the moment at which the control posts it. The control's takes 0.2 s.
- Cause: src/store/directory.cpp:33 keeps no priority for a waiting ask, so :10 grants it at priority 0.
- Rule: a waiting ask keeps its priority.
