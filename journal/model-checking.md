# Model-checking the failure detector

## The problem

0.1.0's detector was mended one simulator seed at a time. Its successor
([failure-detector.md](failure-detector.md)) went to spin 6.5.2 before it was code. Six flaws came to
light while the rules were being written as models, and spin gives a counterexample for each. The
models in `tests/model` hold the mended rules. Each flawed rule remains as a switch.

```sh
ctest --test-dir build/release -L model        # 46 checks: 55 s on 2 cores, the longest 12 s
TRACE=1 tests/model/run lease old_life_is_rejected OLD_HIDDEN SETTLE_AFTER_LAPSE
```

## Flaws and mends

| Switch | What happens | Mend |
|---|---|---|
| `SETTLE_AFTER_LAPSE` | A witness acknowledges the replacement at 0 s. The reader is paused, reads a proof of the old process at 1 s, and is paused again. Its lease never lapses, so it never settles. `join` returns at 4 s, and the reader completes a receive before it reads the witness's news | Drop the notion of a lapse. A lease runs for 4 s from the later of: the newest proof that this rank has had for 1 s of running; the oldest of its proofs of all ranks that have not left |
| `RELAY_FIRST_PROOFS` | A rank stops. Another rank's replacement starts later, dates its first proofs from then, and relays them. The loss comes late, and a lease on a dead process is renewed | A replacement starts with no proofs |
| `HANDSHAKE_ONLY` | A short cut splits the job, and each half finds new neighbours within itself. Afterwards a dial proves one rank of the other half, which ends the dialling. The rest are lost, and a notice of loss has no route | A ring dial that succeeds stays as a health connection. Any other handshake with a suspect carries a heartbeat and any notice |
| `NO_GOODBYES` | A closer exits after one echo. Another neighbour sees a broken connection and refused dials, which prove a crash | Every rank that has a connection with the closer reads its departure first |
| `NO_DEADLINE` | The only rank that stays is stopped. It neither echoes, leaves nor refuses, so the closer waits for ever | `close` has a deadline |
| `ACK_BEFORE_FENCE` | The health thread acknowledges a replacement, `join` returns, and the control thread, which has yet to hear, completes a receive | The lease is withdrawn before the acknowledgement is sent |

## What remains undecidable

This is for leases alone. [fencing.md](fencing.md) has the rules that were built on them, and their model.

If the old process died before the replacement started, or the replacement's call reached it, no
receive from it completes after `join` returns, whoever is paused or cut off. Otherwise one can, but
only if all of these hold:

1. The old process ran after the replacement's last acknowledgement, without the news.
2. The reader got a proof of that, directly or by relay.
3. The reader then ran for 1 s in which it reached nobody who knew.
4. That proof is under 4 s old, and the reader has still not heard.

So the old process need not be running at the moment of completion: it may have died up to 4 s before
(`ALLOW_WHILE_RUNNING`). To the reader this looks the same as the death of every other rank, which
must not stop it. The models also take the check of a lease and the completion as one step. A process
that is stopped between the two queues, on waking, a completion that it had decided before.

## What was checked

Every search is exhaustive.

| Model | Scenario | Property | States |
|---|---|---|---|
| `dating`, 3 ranks, 5 ticks | Any delays and pauses, and a loop of relays | No proof is newer than the truth | 2,549,765 |
| `verdict`, 4 ranks, ticks of 0.4 s | `HICCUP`: any ranks pause, or any links are cut, for up to 5.2 s | Nobody is lost | 44,057 |
| | `SILENT`: relays stop | Nobody is lost | 652 |
| | `BOTH`: relays stop, and a hiccup of up to 4.8 s | Nobody is lost | 522,940 |
| | `SUSPENSION`: all pause for any time, with up to 5.2 s of skew | Nobody is lost | 2,497,263 |
| | `FAILURE`: the peer stops or is cut off, and the reader or a relay pauses | Lost within 8 s of running | 1,040,933 |
| | `OUTAGE`: a pause or cut of any length | If one end loses the other, both do within 10 s | 1,000,455 |
| `lease`, 4 ranks and the replacement, ticks of 1 s | `OLD_DEAD` | Nothing of the old life completes, and a lease comes back after any suspension | 335,657 |
| | `OLD_TOLD` | The same | 2,793,410 |
| | `OLD_HIDDEN` | The same, but for the case above | 3,536,290 |
| `leaving`, 4 ranks, no clock | Any ranks close at any times | Every closer exits, and ranks that stay hold all the news | 4,507,532 |
| | `CONNECTED` | No leaver passes for crashed | 4,516,048 |
| | `ONE_IS_STOPPED` | Every closer exits | 6,440 |

The other 33 checks must fail, each at a named assertion or in a deadlock. Thirty remove one rule, two
show that the undecidable case happens, and one shows that proofs do get relayed.

The models are separate because their product is too large. Even alone, `leaving` passed 30 million
states until a closer stopped remembering whom it had called, and `BOTH` ran for over 100 s until the
ages of relays stopped at the point of suspicion.

## What the models leave out

- **Scale.** Four ranks have paths of at most three hops. The rates of dials and probes appear only as
  their worst cases: an awaited peer that never gets its turn, and a probe with only its last retry.
  `verdict` assumes that a neighbour chosen at random never bridges a cut.
- **The last fraction of a second.** `BOTH` has no tick to spare. With the real numbers, suspicion at
  2.5 s and then a cut of 5 s leave 0.2 s for a new dial to be sent and answered.
- **The way news spreads.** `lease` assumes that it takes at most 1 s to reach a running, connected
  rank, and that one rank which acknowledged is not itself replaced. `leaving` stops once a rank that
  stays has the news, and treats goodbyes as one step.
- One-way cuts, the timer for data that makes no progress, full accept queues and clock drift.
