# Checks of 0.6, and of the first fixes after it

All seven checks are model-made, by testers who had not written the code. Each ran separate processes on one crowded host.

| Check | Code | Finds | Of those, regressions | Mended |
|---|---|---|---|---|
| The core, with a record of 190 jobs, 81 million sends and 1,400 faults | d65e4846 | 4 | | 1 |
| Clients and connectors | d65e4846 | 8 | | 3 |
| The operator's tools | d65e4846 | 8 | | 6 |
| The output and the status | bf3a6f46 | 11 | 2 | 10 |
| Resumes, last copies and fresh starts | bf3a6f46 | 9 | 4 | 8 |
| Agents, takeovers, pools and own files | aa9ee147 | 6 | 5 | 5 |
| The second fixes of the output and the status | 247a15dc | 8 | 6 | 8 |

The record showed no wrong byte, duplicate, reordering or false success. It checked the 10 s only weakly, since its cores were full.

**Each check of a fix broke it,** and half of those finds were new bugs that a fix had made. No tester has tried what came after 247a15dc: the
mends for the last three checks, and the fixes for the full hub. Nor has one tried the mend for stopped ranks under a long timeout, or the
fixes in the store, the collectives and `abort`. The rule for replies was only read.

## Open finds, and their causes

Each has a row in the known issues, and its script is expected to fail.

| Script | Cause | A rule to try |
|---|---|---|
| `store/lowered_getter_loses_its_rank` | The control thread frees a get's step, and waits for the poster's malloc arena | A progress thread frees nothing that a poster has allocated, but through a pool |
| `network/replacement_needs_two_relays` | `Call::try_a_bypass` never asks a relay for a chain | Let the relay use its own route |
| `exits/block_on_hangs_at_the_limit` | `Refusals::mind_gaps` wraps the callback, and drops its sleeper | A wrapper keeps what Landfall recognises in a callback |
| `store/failed_sum_waits_for_a_worker` | The queued job of the function holds the operation | Drop work that has not begun |
| `adapters/transfer_awaits_a_third_ranks_start`, `stop_before_all_have_started` | StarPU-MPI joins all ranks first, and watches peers only afterwards | Name the missing ranks, and give the join `peer_timeout` once all are known |
| `adapters/shutdown_waits_for_all_ranks` | The shutdown settles with everybody, which StarPU 1.4 does not | Settle in `MPI_Finalize` |
| `adapters/full_budget_in_file_open_hangs`, `full_budget_in_a_halo_swap_hangs` | The blocking calls of MPI are listed one by one | A sender that is stuck demands room |
| `keeper/slow_job_folder_skips_all_saves` | `Keeper::mend_folder` runs on the serving thread, and in every turn once it is slow | Mend on another thread |
| `pool/busy_host_under_a_quota_is_left` | A host's cores come from its affinity alone | A quota that all hosts have counts as their cores |
| `launcher/results_with_familiar_names_stay` | The guardian goes by name alone | Give it only the names of this kind of job, or keep Landfall's files one level down |

## Failures that are not traced or not mended

- The scenario `campaign/random_blows.under_agents` fails at seed 4. Two partners' hosts are lost at once, and work resumes after 38 s, since
  the keeper waits for their last copies. The promise of 20 s and that rule cannot both hold there. The wait was kept.
- `simulate --flows` fails at seeds 2985, 5442, 5699, 6447, 7507 and 8191, and `--shards` at 715, with and without the hub's fixes.
- `simulate-launcher` failed 9 of 1,200 fresh schedules. Seven retired hosts that came back late, and two undid a step.
- `TwoKeepers.LoseNoRankWhoseLinkToTheNewOneStaysDead` fails at 4 of the seeds 1 to 60.
- On crowded cores, these failed once each: `DenseStart.OnTwoCoresLosesNobody`, `SerialBusyWorkers.HaveTheMoversKeepApartOnlyWhileTilesFlow`
  under TSan, `DeadLinkToTheKeeper.KeepsAnAbortFromNeitherTheLogNorAnyRank` (no rank joined), `checkpoints/moved_folder_is_resumed` and
  `pool/lone_first_host_founds_a_second_job`.
- The heavy `output/full_nfs_*` scripts have not run to their end in their final form.
- `pool/lone_first_host_founds_a_second_job` now watches for a second job for 8 s, where it had up to 60. `keepers.pml` skips its new check under
  `EXCUSES`. The tester's `restarted_container_is_refused` kept its process 1, and its replacement has had no second reader.

## Leads, from reading unless they say otherwise

- A fault between a notice's commit and the change may let the next `restore` move copies back to leaving hosts, and drop the others as surplus.
- While the leader's host lacks the mount, `finish` gives `try_again` for good. `/etc/fstab` may refuse for good a folder on a deeper mount.
- A job that only restores now commits the number 0, so its restarts may never be given back.
- `finish` flushes `std::cout` on the caller's thread, which may race with another. One that leads to an `ofstream` is not synced.
- Ranks that exit with 0 at a notice may give 0 if another rank of the view has exited already.
- A replacement's fences still carry later entries that are not backed.
- A second `--stage` with the same job id may meet a lingering agent, and never be founded. One reboot can spend two restarts.
- Seen once: removing the empty folders broke a new git repository in the job folder, and a script's stray `>&4` damaged the notes.
- Without `awk`, the guardian would empty a running job's folder.
- `make_urgent` in every view fills the lane's filter for good. `lf-store` was seen to inherit `SCHED_IDLE` from a lowered worker.
- A StarPU interface's `get_size` is called while an earlier task may write the handle, and a parked send is packed again after its datatype may have gone.

## What became of those on checkpoints and output

| Find or lead | Outcome |
|---|---|
| Seed 4 of `campaign/random_blows.under_agents` | Open. [A fix](bugs/near-folder-drops-confirmed-steps.md) lost confirmed steps, and was undone |
| A fault between a notice and the change | [Shown and mended](bugs/restore-drops-the-stayers-copies.md) |
| The git repository, and `awk` | [Mended](bugs/guardian-removes-a-results-empty-folders.md) |
| `keeper/slow_job_folder_skips_all_saves` | Open. [Mending on another thread](patches/mend-beside-the-keeper.patch) cut the skipped saves from 3 of 3 to 1 of 3, in one run each. By a count from the code, a commit alone takes about two dozen requests, which fill its 6 s. The keeper would have to write its log behind. Each skipped save is reported |
| `finish` without the leader's mount, `/etc/fstab`, and the number 0 | Not tried. By reading, each refuses or delays, and loses nothing |
| `std::cout` that leads to an `ofstream` | Not tried. `finish` flushes it, and the standard gives no way to sync it |
