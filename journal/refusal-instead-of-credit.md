# Refusal instead of credit

## The problem

Early arrivals must stay within one budget, and a posted receive must complete however full it is.
The starting design gave each sender an allowance, a floor plus loans from a common pool, and fell
back to offers and wants beyond it. Two things about that were uncomfortable:

- Credit throttles messages that have a receive waiting, which need no budget at all. An equal share
  is 128 KiB at 512 ranks, and a loan takes a round trip to get and a protocol to take back.
- It is two mechanisms, since the fallback is needed anyway.

## The observation

A send keeps its buffer until it is confirmed. So a receiver that throws a copy away loses nothing,
provided that the sender hears of it. Then there need be no credit: send at once, and let the
receiver say no.

## Making it keep order with no state

Credit was not built; these variants were worked through on paper.

| Variant | Why not |
|---|---|
| Refuse single messages | Later ones on that tag are already on their way, so the receiver must remember each refused tag: memory that a peer controls |
| Offers that each get a yes or a no | One round trip for each message on a tag, and the noes must be kept for replay |
| A `want` for each posted receive | It double-counts when it crosses a probe, and the surplus starts the next refusal |

What stands: the first refusal discards everything from that peer until it says `rewound`. That is one
bit. The sender then sends a header-only `probe` for the head of each tag, which needs no answer. A
`want` carries the number of receives waiting *now* and how many frames the receiver had seen, so a
stale one is recognised and dropped. Asking for too many is merely wasteful.

An unplanned gain: a lost connection is a refusal too. The peer's `sync` says how many frames it has,
and the same `Outbox::rewind` takes back the rest. No message is ever copied for replay.

## Sharing the budget

A peer may hold four times what is still free, the dynamic threshold of shared-buffer switches. A lone
sender gets 80%, and a newcomer always finds room. `resume` goes to one peer a turn, and only when
there is room for an eighth of the budget, since each refusal wastes what was in flight.

## What it costs

Bytes in flight at a refusal are sent twice. Eager records have no flow control but TCP's, so a flood
of them queues in the network as tiles no longer do.

## Bugs that the first tests found

- A send posted after `close` was failed as "not delivered" and then written anyway, because it sat
  behind unwritten sends on its tag.
- Cancelling took sends posted *after* the call with it, but only if the receiver had to be asked.
  The result now does not depend on timing.
