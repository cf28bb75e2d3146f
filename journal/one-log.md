# One log decides who holds a rank

## The problem

A replacement had to guess which ranks were dead. It went by refusals that had lasted 5.6 s, by witnesses on the
same host, by locks in the job folder and by leases. Two tests showed wrong answers: each side of a partition
could replace the other, and a rank that was stopped behind a refusing firewall passed for dead. A crash also took
5.7 s to report, and replacing a rack made readmissions fail.

## What was built

[The log](../docs/internals/log.md). These were the choices within it.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does a replacement find the job? | The first entry holds the roster | Searching for a running rank. It needed shifted and spare ports, lists of callers, and a guess at when a job had ended |
| One log for each stage? | One for each launch | A launcher does not know its ranks' stages, so it would have to list them for every crash |
| Who writes `replace`? | The new process | The launcher. It does not know the new address, and a restart that dies before `join` would use up a generation |
| What do running ranks keep? | A vacancy for each rank, which only moves forward | A copy of the log. Vacancies need no order, so they fit the existing news in the heartbeats |
| When do survivors get `ready`? | When the roll call is over | At the fence. That is what made 192 ranks call 64 processes that were still joining |
| May all ranks be replaced at once? | No: one running rank must answer | The log alone would allow it, but a restarted program expects a survivor, and would hang |
| Where does a keeper without a folder store the log? | In memory | On disk. An old copy cannot be told from a current one, so it could not be trusted either |
| How do remote ranks reach the launcher's log? | They call it | Through ssh's streams. That works behind any firewall, but it is a second transport. Without `--restart`, a job starts although the call fails |

## What it costs

- A replacement that fails to join has still ended the old process.
- In a job that is started by hand, a dead rank blocks other replacements until it is replaced or retired.
- A `readmit` that is posted before `ready` no longer waits for as long as the `join` does. It has its own 10 s.
- An old process that wakes after every rank it knew has moved is not told that it was replaced. It loses all its peers.

## Wrong guesses

- A fence's list of vacancies cannot be acknowledged in the same call, since a dialler's report follows the answer.
  The handshake stayed as it is. An answer counts if what it lists covers the log, and the greeting itself implies the
  caller's own vacancy, so a lone replacement still needs one call.
- At first only the heartbeats made a replacement known. Five tests called `readmit` right after its `join` had returned, and
  were a millisecond too early. Programs may do the same, so it now introduces itself to each rank.
- A process that started with a vacant rank marked that peer as lost, but a receive from any source went on waiting.
  The simulator found it at seed 654.

## The model

`tests/model/log.pml` holds with 3 ranks and 2 entries (526,383 states) and with 2 ranks and 3 entries (518,889). It fails
within 2,000 states when any of five rules is removed. It leaves out liveness, and it assumes that `link` is atomic.
