# Checking the promises on real processes

The checker was written by a model that did not write the library, from the contract and the public
headers, before the library could be linked. The library's source was read only afterwards, to find
the causes of violations.

## How two ranks agree on what must arrive

A checker can call a message misplaced only if it knows which receive was meant for it.

| Option | Outcome |
|---|---|
| A fixed script on every rank | Falls apart at the first loss, when the two ends stop at different places |
| Free-running streams, with an id in each payload | Messages under 8 bytes carry no id, so they can only be counted. Constant traffic also hides a message that moves only when the next one pushes it |
| Plans (chosen) | An exchange is a pure function of one id, which the sender passes on. Each receive knows its message, even an empty one, and any slip shows as wrong bytes |

Subscriptions, offers and source sets get no notice, so those messages carry their id. All callbacks
run on one worker, in queue order. That lets a rank drop the pending halves of a session's plans when
it sees the loss, before it readmits. The price: no two threads post at once, which is left to
`tests/api` and `tests/cluster`.

The record is a shared mapping with one 64-byte entry for each operation, written before the post and
finished in the callback. It takes no system call and survives SIGKILL. Completion times come from a
wrapper around the ready queue, not from the library's `ready_at`. Whether a loss was justified is
worked out from the list of faults, not from the library's reasons.

## Flipping bits without root

| Option | Outcome |
|---|---|
| nftables payload mangling | The kernel refuses it in a user namespace (EPERM) |
| A TUN device | `/dev/net/tun` had mode 0600 on the test machine, so an ordinary user could not rely on it |
| A TCP proxy | Not built: it turns a refused dial into an accepted one, which changes what is tested |
| A route into a dead-end veth pair, a packet socket and a raw socket (chosen) | In a 2 s trial under a TCP stream of zeros, 36 flipped bytes reached the application and the longest stall was 20 ms |

## Checks that were wrong

Each was replaced by a narrower one, and the doctored histories cover the new form.

| The check | Why it was wrong | Now |
|---|---|---|
| No send succeeds after its receiver's replacement is known | A confirmed send may report late, behind an earlier one | The old process must have taken the message before then |
| A receive from a set fails when any source is cut off | The source had left, so nothing waited for it | The time from `left` to the next event does not count |
| `peer_lost` needs a `lost` event | A rank that left and came back gives `ready` | Either will do |
| A collective fails only if members are apart | Its own process had been replaced | That counts too |
| `on_room` is queued when `close` returns | It is not a completion, and follows the copies' callbacks | It must still run exactly once |
| Memory stays within the budgets plus 32 MiB | 38,000 of the process's own pending operations took about 25 MiB, with the workload's share | 16 MiB, plus 1 KiB for each |
| A send to a subscription waits only on its own pair's faults | A stopped rival's half-arrived message holds its room | Up to 10 s of each rival's outage does not count |

Two alarms came from the workload, and the checks stayed. It reused a revoked channel id after 2^19
plans, and its any-source receives fell 20 s behind their senders on an overloaded machine.
