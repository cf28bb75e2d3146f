# Takeover among agents

A model-made design. [The internals](../docs/internals/takeover.md) have the rules.

## The problem

A detached or by-hand job had its keeper and supervisor on the first host, and ended with that. `landfall keeper` could
already be [replaced by a majority of the ranks](takeover-by-a-majority.md), but endings, moves, the restart budget and
agents' places were in the supervisor's memory.

## Options

These were weighed on paper.

| Question | Options | Choice |
|---|---|---|
| Who carries the state? | The ranks, as for `landfall keeper`, with endings as entries of the log; the agents | The agents. Ranks have only their own stage's entries, report only with views, and are gone just when the status is due, or between two stages. Agents would have needed an election of their own anyway, and two majorities can disagree |
| Who votes? | Three to 63 agents; all, by their ranks | All. A tenth of a large job can hold any committee, and a committee's majority need not be the ranks' |
| What is copied? | Each input, to be replayed; the state | The state, as named pages of which a record has the changed ones. The supervisor reads clocks and has three threads, so a replay would differ |
| Where does a supervisor run? | On a thread of an agent; as its child | As a child. Stepping down is then `_Exit`, and leaves the host's ranks alone. That allows a takeover after 3 s, before the ranks' calls give up |
| How do ranks find the keeper? | A list of all hosts; a file that their agent keeps | The file. A rank follows its agent, so it needs no search |
| How does a handover work? | The supervisor names an heir; it just ends | It just ends. Its links close, and the usual election follows at once |
| Who keeps the output? | Every agent; each its own ranks'; five | Five. The first is quadratic, and with the second `attach` needs every host |

The price is a second rule of majorities beside the ranks', which `landfall keeper` still needs. So nothing could be
deleted, and `tools/launch` grew by 2,700 lines. Under Slurm nothing changed: a job ends with its batch script, whatever
its tasks do.

## Results

The main job on nine hosts in namespaces, with a real sshd and a folder for checkpoints, in runs on a crowded machine:

| Lost | Work resumed after |
|---|---|
| The supervisor's host and the next in line | 12 s |
| The supervisor's process, stopped | No view ended |
| The supervisor's host, by SIGTERM | 1 to 2 s |
| An ordinary host | 9 to 10 s |

Agents on loopback addresses with idle scripts as ranks, all on four cores, once each:

| Agents | Takeover from a stopped supervisor, with the first tenth stopped too | From a killed one | Supervisor's memory | Its idle core |
|---|---|---|---|---|
| 16 | 3.0 s | 0.1 s | 27 MB | 1% |
| 128 | 2.9 s | 0.2 s | 28 MB | 2% |
| 512 | 4.6 s | 1.0 s | 52 MB | 4% |
| 1,024 | 4.3 s | 1.6 s | 72 MB | 5% |

The first two rows are from before the changes below. Nothing was measured on real hosts, or beyond 1,024. At 4,096, the
first copies of the ledger add up to about 4 GB, by arithmetic.

The model holds with three agents, two terms and three records in 1.6 million states, and with three terms in 10 million.
It fails without each of six rules. That of the opening record needs three terms, so CI leaves it out. The simulated
elections caught three of four planted bugs. They missed a second vote in one term, since two candidates are rare there.

## Wrong guesses

- Each orphan could ask its eight predecessors four times a second. At 512 agents on four cores no election ended within
  a minute: probably that load made predecessors look dead, and each who thought so called everybody. Now it asks one
  first and rests longer, and a candidate yields to another.
- Orphans could look every 20 ms, and a call could have 0.9 s. At 1,024 no election ended in 40 s. Now they sleep, and
  the time grows with the number of calls. The two changes were not measured apart.
- The supervisor's 77 MB at 512 agents were taken for copies on their way, but limiting those gave 112. Each connection
  kept its largest buffer.
- A successor cannot know when its predecessor last gave a lease, so replacements of two hosts waited a whole lease from
  their retirement, and work resumed after 17 s. Holding them until a lease from the takeover has passed gives 12.
- The first five deputies could stay for the whole term. But a host that returns comes before them, and would have
  taken over without the output.
