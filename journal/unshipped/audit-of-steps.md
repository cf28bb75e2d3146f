# The audit of the data path in steps, and of what shipped in its place

This review is model-made, by a model that wrote neither data path. It began on the path with one lock and I/O in
steps ("steps" below, a766a73 to e21f931). That path lost on speed, so the check was repeated with new seeds on what
ships ("shipped", 9edc522): the earlier path, with the new collectives, `abort` and recovery.

Neither path gave a wrong byte, a duplicate, a false success or a crash. What ships gave two errors late.

## What was run

A quiet machine is a virtual one of 8 cores that ran nothing else. The crowded host had a load of 100 to 900 on 32 cores.

| Path | Run | Where | Seeds | Operations | Faults | Violations |
|---|---|---|---|---|---|---|
| Shipped | `landfall chaos`: everything, hiccups, restarts; once at 100,000 messages a second | Quiet | 7201-7203, 7207, 7208, 7210 | 13.0 million | 141 | 0 |
| Shipped | The same with `sever` and `firewall`, from the steps' chaos tool built on this library | Quiet | 7204-7206, 7211, 7212 | 10.1 million | 110 | 2, in one job |
| Shipped | `chaos rank` on 7 separate machines, with tiles of up to 12 MB | Quiet | 7221 | 0.74 million | 9 | 0 |
| Shipped | The client, 31 runs, 7 of them under ThreadSanitizer | Quiet | 400-417, 500-506, 600-605 | 53 million | 1 to 4 a run | 3, in one sanitized run |
| Steps | `landfall chaos`, all four mixes | Crowded | 7101-7105, 7107 | 7.3 million | 147 | 713 |
| Steps | Three of those, with the tool mended | Crowded | 7103-7105 | 5.1 million | 59 | 0 |
| Steps | `landfall chaos`, all four mixes | Quiet | 7102, 7111-7115 | 15.1 million | 155 | 0 |
| Steps | `chaos rank` on 4 separate machines | Quiet | 7121 | 0.68 million | 8 | 0 |
| Steps | The client, 37 runs, 7 of them under ThreadSanitizer | Both | 101-109, 111, 200-217, 300-306, 900 | Over 20 million | 1 to 4 a run | In one run; mended. Two more tripped on a thread that the client itself left unjoined |

The client uses only the public interface, and is not in the repository. Its 3 to 6 ranks trade messages of up to 2.4 MB with
every peer, beside allreduces, reduce-scatters and all-gathers. A rank has up to three busy workers, and a plain queue, a pool
or a cooperating pool. Every callback overwrites its buffer at once, after an error too. Sixty rounds end by a `revoke` in
mid-flight, and the last by a kill, a stop, short stops or an abort. A deep run has only that last round, with 50,000 operations
pending on each rank. The records lie in shared memory, and are compared across ranks at the end.

## The promises

The outcomes are those of what ships.

| Promise | How it was checked | Under | Outcome |
|---|---|---|---|
| Every operation completes once, through the queue | `one_completion`; the client | Every fault | Held |
| A receive holds the bytes of one send, and no other does | `right_bytes`, `right_message`, `at_most_once`; the client | Every fault, corruption too | Held |
| A send succeeds only after its receive | `no_false_success`; the client | Every fault | Held |
| `not_delivered` is certain | `not_delivered`; the client | Every fault, and `revoke` | Held |
| A buffer is free at its completion | `buffer_untouched`; the client's reuse after 2.1 million errors; ThreadSanitizer | Kills, stops, `revoke`, `abort` | Held, with no race reported |
| Order holds on both ends | `send_order`, `receive_order`; the client | Mixed sizes and priorities | Held |
| Too large fails both ends; a cancel lets nothing slip | `explained_outcome`, `buffer_untouched` | Every fault | Held |
| Errors come within 10 s | `error_deadline`; the client | Kills, stops, cuts one way and both | Held: 7.85 s at most |
| They do at any depth | The client, 50,000 pending | Kills, stops | Held: 7.85 s. **10.5 s once under ThreadSanitizer** |
| Repair with no headway fails within 10 s | `stall_deadline` | `sever`, `firewall` | **Broken in one job of five: 10.9 s** |
| A hiccup costs only time; load loses no healthy peer | `healthy_pair`; the client's stops of 4.3 s | Pauses, resets, corruption, short cuts | Held |
| Only a node's own evidence loses a peer | `healthy_pair` | Single cut links, also between machines | Held |
| Failure is sticky, and a new session is clean | `sticky_failure`, `fresh_session`, `readmission` | Restarts, long cuts | Held |
| A receive involves its sources; a subscription nobody | Chaos's sets, subscriptions and offers | Every fault | Held |
| An old process is rejected, and told | `old_incarnation`, `told_when_replaced` | Restarts beside stopped and cut ranks | Held |
| Memory is bounded, and full buffers drop nothing | `memory_budget`, `no_hang` | Floods, budgets from 256 KiB | Held |
| The C interface keeps the same promises | A fifth of chaos's transfers | Every fault | Held |
| Collectives are right, or fail everywhere in time | Chaos; 47,000 results in the client | Kills, stops, `revoke` | Held |
| `abort` fails everything with its reason | The client: two callers at once, exit at once, a stopped rank, 50,000 pending | 13 runs | Held, after a fix |
| Workers may read beside busy tasks | The client's cooperating pools; chaos | Every fault | Held |
| Completions come though nobody calls in, within 1 ms | The client, below | Every worker in a task | Always came. **The 1 ms holds at the median, not always** |
| `run_with_recovery` gives the same bits | `tests/soak/run`, seed 7131, 4 ranks | 7 kills, 3 freezes, cuts | Held on steps; not repeated on what ships |

**Not checked:** that posting never blocks; that the library never spins; registers, cores and priorities left as found; buffers
in a slow page fault; low descriptor limits; more than 20 ranks; the job's secret; a longer `peer_timeout`; slow, long or lossy
paths; proxies; a paused virtual machine; the warning for an unmatched operation; the bound on `close`; the adapters and
Fortran; AddressSanitizer.

## What it found

| Finding | Path | Evidence | Outcome |
|---|---|---|---|
| Two sends of about 200 KB failed after 10.9 and 10.35 s without progress | Shipped | Seed 7211, `--faults connections`. A firewall dropped the receiver's new dials. Its verdict named 7.6 s, so its timer began some 3 s after the rule's. One rerun on another host did not repeat it | Open; the cause is unknown |
| Three sends failed 10.5 s after a stop | Shipped | Client seed 503, sanitized and deep. The verdict came at 7.7 s, and the rest passed while the deep queue was failed | Open. Not seen without the sanitizer |
| After an abort, thousands of operations said `peer_left` | Steps | Failing 50,000 takes many turns, and the caller's leaving overtook it | Mended in both, with a test |
| A hand-off broke the 1 ms at the median | Steps | A read job that no worker came for waited 900 us, and then for a timer | Mended |
| `memory_budget` failed in three runs of six | Tool | The load kept the arrays of its collectives on the heap, which the rule counts as the library's. The same seeds passed without that | Mended in both |
| 708 `no_hang` in seed 7102 | Steps, crowded | The receiver's worker took its sample of each second only every 4 to 9 s, and had no receive posted. Those that it posted matched at once. The seed passed on a quiet machine | Starvation |
| A `readmit` waited 12.35 s for a rank that was cut off, and then succeeded | Steps, crowded | The rank was replaced half way, which seems to start the wait afresh. It was not seen on what ships | Open |

### Promptness

Two ranks had four cores each on a quiet machine. One sent 4 KB records, 0.3 or 5 ms apart on average. The other's workers were all
in tasks of 0.2 or 20 ms. The time runs from the send's post to the receive's `ready_at`, so it includes the hop. Each row is
nine runs of 3 s, with the three kinds of queue. Rows that differ in their machine compare only roughly.

| Path | Workers | Machine | Median, us | 99th percentile, us | Over 1.1 ms |
|---|---|---|---|---|---|
| 0.2.0 | 4 | A | 57 to 206 | 1,100 to 3,900 | 1 to 11% |
| Steps, before the fix | 4 | A | 90 to 1,182 | 1,800 to 3,700 | 2 to 70% |
| Steps, after it | 4 | B | 51 to 272 | 240 to 2,800 | 0.2 to 3.7% |
| Steps, after it | 3 | B | 67 to 322 | 220 to 1,100 | 0 to 1.2% |
| Shipped | 4 | B | 43 to 136 | 1,000 to 3,000 | 0.7 to 4.3% |
| Shipped | 3 | B | 65 to 201 | 200 to 900 | 0 to 0.8% |

A free core removes most of the tail, which points to the progress thread's wait for one.

## Verdicts on changed tests

These changes are in what ships, and all are as strict as before.

| Test | Why |
|---|---|
| `CollectiveFaults.OneBadLinkFailsMembersThatLostNobody` | Two ranks may now pass one barrier, which the docs of 0.2.0 allowed. They must fail the next within the same 10 s |
| `Allreduce.FailsEverywhereWhenTheTypeOrOperationDiffers` | Either rank may find it, and both must now name the cause |
| `Tree.*`; StarPU's `OtherLayoutsAreRefused` | They went with their mechanisms, and tests of the new behaviour replace them |
| The simulator's joiner; `lease.pml`; `tests/abi/run` | They follow the real redial, add short bursts, and compare with the last release |
| The C, install, bench, launch, replay and bootstrap tests | Only additions and renames |

These are on steps alone. Whoever takes that path up again should start with the weaker ones.

| Test | Verdict |
|---|---|
| `BulkWaiting`, for a sender that is paused or out of memory | **Weaker: reversed.** A sender whose writes fail for 7.2 s is lost although its heartbeats pass. Its word that it waits for memory should excuse it |
| `old_incarnation` in the simulator | **Weaker.** The lease is judged when the push is claimed. Nothing can close the window after that, but the promise must state it |
| `SlowRecords`, at the sender | **Weaker,** as the contract allows. Nothing shows that a post of 16 to 128 KiB returns while its page is slow |
| The simulator's holds and stopped threads | **Weaker,** as the contract allows. They also excused operations ahead of the held one, which was restored |
| `Heads.*` | Had lost every fault of a block that fits its head, since 200,000 bytes went inline. Restored |
| `MidSizedMessages` | An exact count had become a range, which failed 164 runs of 300 once shares grew. This model-made review raised it from 9 to the 16 that a share implies, and added a paced case with an exact count |
| `LeavesPinnedThreads`; oneTBB's worker count | Reversed on purpose: changes of behaviour that need upgrade steps |
| `DeepQueues`, `Relays`, the limit on SYNs, `InlineBlocks`, chaos's `sever` | Stricter |
| `Faces`, `Runs`, `Frames`, `EagerAllowance`, `StallTimer`, `Patience`, `Copiers`, the matcher, the planted bugs, the failing allocator, `DeepMailbox`, `IdleWait`'s slow page, two later corrections to the simulator's checkers | As strict, or replaced by tests of the same behaviour |

The docs of steps also raised the bound for a connection from 128 to 512 KiB, and admitted errors after up to 45 s among starved
hosts. Both are misses of the contract, and no fixes.

## Lessons

- Depth and ordinary timing found what faults did not. The abort needed 50,000 operations, and the hand-off only long tasks and a slow trickle.
- On the crowded host, 712 of 713 violations were the tool or starvation. A quiet machine settled the seed in a minute.
- A range that is derived from a constant goes stale with it. A paced case has an exact answer.
