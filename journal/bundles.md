# Bundles: more threads for records, with one matcher

One thread did everything for records, and both ends' threads were full. [record-rate.md](record-rate.md) found that only shards had
gained, and gave a plan for them.

## The choice

| Design | For | Against |
|---|---|---|
| Shards by peer | Measured: 2.5 times with three senders | Nothing for one sender |
| Shards by tag | Measured: 2.4 times, as separate nodes | A light load must stay on one, so tags and their posted receives must move between threads, at both ends in step. Every receive from several sources, cancel, drain, revocation and verdict must cross shards |
| **Bundles** | The bytes are 70 to 80% of the thread's work. The movers already have threads, connections, repair, detours and a simulator. Nothing new is concurrent | One thread still matches. A second round trip. More CPU |

What sank the earlier trials with helper threads was that each byte crossed between two cores. What sank "every record pulled" was a
grant, a notice and a wake-up for each. A bundle has neither: only a mover touches the bytes, and 64 messages share one pull.
[The design](../docs/design/bundles.md) says how it works. Two simpler forms were rejected on paper:

- **All or nothing,** with a bundle dissolved unless every member has a receive. Once the receiver's worker is the limit, most messages are early.
- **A copy at the sender,** which would make partial release unnecessary. It puts a third of the bytes' cost back on the engine.

## Figures

FIGURES

## The simulator

Of 33,000 schedules of bundles, 9 broke a rule: `healthy_pair` 4 times and `error_deadline` 5 times. Of 15,000 ordinary ones on the
same code, which have no bundles, 5 broke the same two rules. None of either broke a rule of delivery, order or memory.
