# What the tools share, and what stays apart

At 0.1.0 there were four payload generators, three copies of SplitMix64, two worker pools and two
table readers. A search for repeated lines finds none of them, since each was written in its own
way. Merging them had to leave behaviour unchanged.

| Logic | Now |
|---|---|
| SplitMix64 | `tools/common/random.hpp`. The simulator and the fault campaign add only their own types and ranges |
| Payload pattern | `tools/common/pattern.hpp`: the graph runner's, which was the only vectorised one. The campaign puts a message id in front |
| Sleeping and waking a worker | `src/scheduling/idle_slot.hpp` |

To check, all seven graph shapes were generated and prepared with 0.1.0 and with the new build, at 4
ranks and 600 tasks. The files were identical, and so were the digests of a replay, including the new
build's replay of 0.1.0's parts. Eight simulator seeds gave identical traces before and after.

## What stays apart

**The simulator's payloads.** They are windows into one buffer of noise without a zero byte, so
that any write into a blank buffer shows. The shared pattern has zero bytes.

**The two pools' policies.** `ThreadPool` has one idle slot for all workers. A background worker can
be pre-empted between registering and sleeping, and with a shared slot another takes its wake-up.
The graph runner has a slot for each worker, because it chooses the one that is pre-empted least.
One policy for both would change the latency of one of them.

**The two table readers.** Both accept what spreadsheets save, but their grammars conflict:

| Text | Hosts file | Graph file |
|---|---|---|
| `a[1,3]` | One field, a node list | Two fields |
| `a # note` | A value and a comment | One value |
| `#a,b` | A comment | A row, which is refused as damaged |
| A quoted line break | Ends the row | Is part of the field |
| Spaces | Separate fields, if there is no header | Separate a task's inputs |

One grammar would reject or misread files that work today. One reader with a switch for each row of
this table would share only the loop over characters.

**`trim`.** Hosts files strip quotes and brackets with it, and Abseil strips only white space. Its
set includes form feeds too, which would change the key derived from some secret files. `split`
remains as a thin adapter, since Debian's `absl::string_view` is not `std::string_view`.
