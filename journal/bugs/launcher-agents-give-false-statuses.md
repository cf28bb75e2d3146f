# Three ways in which a job with agents gave 0 wrongly, and one that left ranks

**Found** by a model-made review, and each confirmed on real processes.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A `--remote-start` wrapper that fetches results after its agent was killed after 10 s, and the job gave 0. It took one pause of the launcher for 3.5 s, at any time. A wrapper that was killed during that work also gave 0 | Once an agent had turned to TCP, its command's connection was taken for dead | An agent says goodbye on its standard error. A command that brings this is waited for, and heeded | `RemoteEnd.LeavesTheCommandTimeForItsWorkAfterALullToo`, `FailsIfTheCommandIsKilledDuringItsOwnWork` |
| `landfall attach` with a copy of the folder gave the output and status of a later job | It knew its job only by host and path | `detached.json` has a random id | `Detach.DoesNotTakeALaterJobInItsFolderForItsOwn` |
| With agents started by hand and a full disk for the output, only the first gave 1 | The others were told the status before the output had been written | They are told afterwards | `tests/faults/launcher/agents_give_0_for_lost_output.sh` |
| An agent that was killed together with its guardian left its ranks running | Only the guardian killed them, and a kill by name takes both | The kernel kills a rank's own process with its agent | `RemoteEnd.ComesWithThatOfItsAgentAndItsGuardian` |

An agent that was started without the job's `--restart` or `--stage` was also let in. It is now refused.
