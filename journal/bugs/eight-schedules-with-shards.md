# Eight fresh schedules with shards failed

**Found by** sweeps of `simulate --shards` from seeds 700000 and 800000. None showed a wrong answer or a lost message, and the library was not changed.

## Two faults of the simulator, both mended

| Seed | Symptom | Cause | Test, which fails without the fix |
|---|---|---|---|
| 805934 | A tile's error took 10.2 s | The fault that swallows tiles took every loop but the node's and the health thread's for a mover's. So it swallowed a shard's records for 3.5 s too, while the checkers assume that those pass | `Shards.CarryRecordsWhileOnlyTilesAreSwallowed`, and the seed |
| 700983, `--urgent` | A rank with a core every 0.74 s was lost | It left its shard's socket unread for 8 s. The library's control thread reads for a shard that has had no turn for 10 ms, and the simulator's did not | The seed |

A script that only starved a split rank did not show the second, and was dropped. The second fix changes most schedules with shards.

## Six of known kinds, still open

| Seed | What happens | Expected to fail |
|---|---|---|
| 700915 | A rank's neighbours have closed. It answers a replacement's fence and closes 8 ms later, before it has called that new neighbour. Nobody hears of it, so the replacement gets `peer_lost` for `peer_left` | `FalseLoss.NotOfARankThatClosesAsAReplacementJoins` |
| 804081 | A link is cut, and only handshakes get from one end to the only relay. That end gives up at 7.6 s, but its notice cannot leave. The other's error comes at 11.3 s, or at 12.6 s if both faults last for 50 s | `LateError.NotWhenOnlyHandshakesLeaveTheReceiver` |
| 803220 | A proxy answers no call for 5.8 s, and then passes only handshakes. The error takes 8.4 s: within the promise, but over the simulator's 8 s | `LateError.NotWhenASecondFaultLetsHandshakesThrough` |
| 802165 | A pair's path swallows data while its only relay is lost. The error takes 8.2 s | None. Its schedule has changed |
| 700366 and 800457, `--views` | A running rank of four is replaced. Before that is backed, two others die or close, one of them unseen. The last gets no view | None. Their schedules have changed |

The late errors are of the kind that [the earlier entry](085-late-errors.md) leaves open.

In the last two, the operator names only the dead. The replaced process still counts against the entry in `carries`, since the keeper has not seen it end. That was read
from the traces and the code, and is the case of seed 886 in [takeover by a majority](../takeover-by-a-majority.md), but needs no rank that closes. To count a process
that has heard of its replacement as ended would change who may vote, and needs the model first.

## Sweeps after the fixes

| Schedules | Count | Failing |
|---|---|---|
| `--shards` from 700000 | 12,000 | 700915, and late errors in 704030 (9.2 s), 705901 (8.2 s) and 711288 (8.6 s), which were not traced |
| `--shards --urgent` from 700000 | 5,000 | None |
| `--shards --views` from 700000 | 1,500 | None |
| `--views` from 1 and from 700000 | 10,000 | None |
