# Seventeen failing seeds of the protocol's simulator

These seeds had been noted as failing, and never traced. The question was whether one hid a hang or a wrong answer. **None does.** This analysis is model-made.
It read each trace at 573e922b. Seeds 7507 and 20305 pass there, and were read on a build of an hour before. No checker was changed.

## The product is wrong

| Seed | What happens | Cause | State |
|---|---|---|---|
| `--bundles` 931361 | A healthy pair is lost after a hiccup of 4.3 s | Swallowed calls hold all six sockets for heartbeats | [Fixed](bugs/swallowed-calls-hold-the-heartbeats-sockets.md) |
| `--flows` 6447 | A pair is lost whose direct link has worked for 7.6 s | The relay's link turns noisy as the direct one heals. The puller's direct trials are padded, and take 0.4 s through sockets of 300 B. The peer has 24 sockets and searches of its own, and closed each of the four that were read before it was over. `Router::make_room` allows a caller 0.1 s | Open: `Detour.IsLeftForAHealedLinkWithFewSockets`. Sparing a caller whose bytes still come might do, and was not tried |
| `--shards` 715 | A replacement gets `peer_lost` in place of `peer_left` | The peer closes 6 ms after the replacement's `join` returns | A known issue already |
| `--flows` 930428 | An error takes 15.1 s | Each connection passes only its caller's data, so the session crawls and restarts the clocks. The rank whose frames are stuck has a timeout of 30 s, and only reports the stall. That report needs 2.4 s more, and comes inside a handshake. Why the other's own clock did not fall due at 7.8 s was not traced | Open: `LateError.NotWhenTheVerdictItselfCannotGetThrough` |
| `--flows` 8191 | An error takes 11.4 s | The sender awaits only a confirmation, so the repair is the peer's, whose calls are refused. The peer gives up at 7.6 s. Its notice rides on accepted handshakes, which share a write with a heartbeat and are reset. Short answers of `wrong_peer` do pass: they prove that it runs, and carry no notice | Open: the same test. Enclosing the notice in those too might do |
| `--flows` 7507 | An error takes 10.3 s | No call passes one way, and little but handshakes the other. One end gives up at 7.6 s. The other hears nothing of it, and counts 7.8 s of silence from later on | The known issue of overlapping faults |
| `--flows` 2985 | An error takes 10.2 s | A link is cut, and the only relay's link passes only handshakes. The clock starts 1.4 s late, just after the move, and runs for 8.8 s | The same |

## Late for the simulator, but within the promise

The simulator allows 8 s of the 10. Each of these has two or more faults at once, and was read no further than its faults and its verdict.

| Seed | Error after | Faults |
|---|---|---|
| `--flows` 20305 | 9.5 s | Two of three ranks are paused in turn, and the first is cut off |
| `--shards` 31215 | 9.1 s | A proxy passes nothing, and the peer wakes from a pause at 6.7 s. That is a known issue |
| `--flows` 5699 | 9.0 s | A link is noisy, and the only relay's calls to one end are ignored |
| `--flows` 5442 | 9.0 s | A link is noisy, and so is the only relay's |
| `--flows` 711445 | 8.3 s | A link is cut, and the only relay's passes no tiles |
| `--flows` 31628 | 8.3 s | Proxies pass only handshakes, and those are delayed |

## The checker is wrong

| Seed | It says | Why that is wrong |
|---|---|---|
| 20124 | A send of 493 KB hangs | It moves all the time, in chunks of 85 B through a window of 256 B. `settle` counts only posts and completions as change, and gives up after 20 s of none, with 429 KB done. With more patience the seed passes |
| `--shards` 31435 | A doomed send ends after 12.3 s | It succeeds, 0.15 s after its receive is posted. Other messages had passed all along over two relays, and `Reach::has_detour` knows only of one |
| `--flows` 820184 | A send with a receive waiting takes 11.2 s | That receive was for any rank, and had already matched another's tile. The first free one came 4.1 s before the error. `reason_to_end` takes every pending receive for free. Mending `first_awaited` alone was tried, and is not enough |
| `--large` 710010 | An idle rank holds 40 sockets, not 20 | Half of the job has lost power. The rank keeps its connections to about 20 of those, and those that were read have an unacknowledged confirmation. A peer that was only paused would need it. By reading, they go once sockets are short |

## Fresh seeds

Of 10,000 from 5000000 in each mode, before the fix, none failed by default or with `--urgent`, two with `--bundles`, two with `--shards` and eight with `--flows`. All twelve
break a rule about time, and eight of them stay under 10 s. Two take about 11 s, and were not read: `--flows` 5004694 and 5005882. In 5001229 and 5006294 a replacement's receive
waits for over 16 s for another replacement, which runs but cannot finish its `join`. The checker excuses that wait for `readmit` alone.

The fix moves a few seeds either way. From 6000000, `--flows` fails 48 of 50,000 with and without it, `--bundles` 3 of 20,000 in place of 4, and `--large` none of 24.
Of the 10,000 above, `--flows` fails one more and `--bundles` one fewer. In `--bundles` 6002389 a healthy pair is lost on both builds. It looks like 6447: with
24 sockets and a slow link, one end stays on a relay that has just failed.

Seed 239 of `--flows`, which is marked as a known issue, passed already at 573e922b. Its kind still has a script.
