# Bugs

Each entry says how a bug showed, its cause, the fix and its test. Entries are not kept up to date,
so see [the known issues](../../docs/known-issues.md) for what is open today.

`scripts/index-bugs` writes this page. It groups the entries by the words of their titles and file
names, so search the whole page too.

## Tests and CI

- [The simulator did not time a bad link that had a detour](R66-detours-were-not-timed.md)
- [Two steps of CI failed by chance on fb6e1531](ci-01-two-steps-failed-by-chance.md)
- [Five tests failed once each on crowded cores](ci-03-tests-that-failed-on-crowded-cores.md)
- [`inspect` pushes to a ready queue after its node is gone](ci-04-push-after-the-node-is-gone.md)
- [A test of a stopped relay waited for a `close` of up to 19 minutes](ci-05-close-waits-for-a-killed-relay.md)
- [The test of a failed join counted a thread that had ended](ci-first-count-of-threads.md)
- [A test gave thousands of pending receives one buffer](ci-offers-share-a-buffer.md)
- [A test of the launcher took another process for its rank](ci-reused-process-id.md)
- [A test of the copies' memory measured the program's allocator too](ci-third-copy-measured-the-allocator.md)
- [Two tests failed once each for lack of CPU](ci-two-tests-that-were-short-of-cpu.md)
- [The test of the send window raced with its own set-up](new-send-window-test-raced.md)
- [Simulated programs waited for a rank that had closed](new-simulated-views-wait-for-a-closed-rank.md)
- [A test of the launcher hung on a busy machine](new-small-pipes-fail-a-launch-test.md)
- [The fix of a data race in a head's copy had no test](record-78-head-copy-race.md)
- [`landfall chaos` blamed the library for late workers and mended cuts](record-R39-chaos-blamed-the-library.md)
- [`landfall chaos` excused hangs as the lateness of its workers](record-R39-chaos-excused-too-much.md)
- [Nine parsers had no fuzzer](record-R48-unfuzzed-parsers.md)
- [Two excuses of the history's checker had no planted fault](record-R69-excuses-of-the-history.md)
- [The simulator took two changes of holders for one](sim-two-changes-taken-for-one.md)
- [A test of exhausted memory failed by chance, in three ways](tests-address-space-limit-below-use.md)
- [A test's cut of 20 s lasted for 47](tests-cut-of-64-hosts-lasts-too-long.md)
- [A test's flood fits the early budget by chance](tests-flood-fits-the-budget.md)
- [The NFS test's clients are one client to the server](tests-nfs-clients-share-delegations.md)
- [Two tests of SIGTERM race the agent's notice](tests-obliger-races-the-notice.md)
- [A test takes a slow election for a job that stands still](tests-slow-election-fails-a-commit.md)

## OpenMP

- [`OMP_PLACES` and Landfall's threads](063-openmp-places.md)
- [OpenMP teams of one hung or aborted, and so did a cancelled task group on libomp](087-openmp-team-of-one.md)
- [libomp 14 can abort when an undeferred task waits for a dependence](098-libomp-dependence-race.md)
- [An OpenMP consumer that a task created ran before its block had come](112-openmp-tasks-of-tasks.md)
- [An OpenMP run returned success after a failed receive](adapters-03-openmp-hides-failure.md)
- [After `finish`, an OpenMP task waited for ever for a callback](adapters-05-openmp-wait-after-finish.md)
- [OpenMP callbacks waited behind thousands of tasks](adapters-11-openmp-full-queue.md)
- [An OpenMP task read its callback's captures after they were gone](clients-03-openmp-captures.md)
- [Two OpenMP threads had the number 0 while a task waited after `finish`](endings-openmp-two-zeros.md)
- [A team of one put off the tasks of ordered callbacks](graphs-01-ordered-team-of-one.md)
- [A peer-event handler's captures ended under its OpenMP tasks](graphs-11-event-handlers-captures.md)
- [A callback's arguments ended under its OpenMP tasks](graphs-12-tasks-lose-arguments.md)
- [A get's blocks stayed pinned for OpenMP tasks that did not use them](handlers-01-kept-pins.md)
- [Thread 0 runs overdue callbacks, which programs for 0.4 do not expect](kernels-05-thread-zero.md)
- [A team of two hung while its worker was the idle deputy](kernels-07-deputy-runs-no-tasks.md)
- [On libgomp, a queued send outlives the cancel that drops the task before it (open)](new-libgomp-send-outlives-a-cancel.md)
- [`adapter.libomp` is slow on busy cores](new-libomp-test-is-slow-on-busy-cores.md)
- [On libomp, a transfer's task with a false `if` clause released its dependents at once](new-libomp-undeferred-transfer.md)
- [An OpenMP transfer that was never started read as delivered](new-openmp-unused-transfer.md)
- [The arguments of handlers, and of callbacks without captures, ended under their OpenMP tasks](openmp-01-handlers-arguments.md)
- [A callback from before the adapter's plug-in lost its captures under its OpenMP tasks](openmp-02-late-plugin.md)
- [The adapter trusted parts of libgomp's layout that it had not checked](openmp-03-other-layouts.md)
- [OpenMP faults whose fixes break other programs](openmp-04-hangs-that-trade.md)
- [OpenMP callbacks ran under the thread number 0, beside the program](openmp-callbacks-under-number-zero.md)
- [A lost peer's error waited 15 s behind GCC's OpenMP tasks](openmp-error-behind-ready-tasks.md)
- [An OpenMP task read the freed captures or arguments of its callback](openmp-tasks-outlive-their-callback.md)
- [One callback on thread 0 shut out the OpenMP team](programs-02-thread-zero.md)
- [The task group round a callback held its OpenMP worker](programs-04-held-workers.md)
- [StarPU-MPI stalled on a full budget, and an OpenMP team hung when all its threads waited](record-R22-waits-that-never-ended.md)
- [A busy OpenMP team lost its callbacks to a thread outside it](runtimes-01-busy-team.md)
- [Two OpenMP threads had the number 0 after `finish`](runtimes-02-two-zeros.md)
- [Under an `OrderedQueue`, a callback's OpenMP task never got a later callback](runtimes-05-ordered-task.md)
- [Captures were freed under their tasks if the post was built without OpenMP](runtimes-09-wrapped-captures.md)
- [A handler's OpenMP tasks read freed captures](solvers-02-handlers-captures.md)

## oneTBB

- [`exit` crashed in a oneTBB callback, and waited for a peer's traffic](098-onetbb-exit.md)
- [On oneTBB, the callback of a finished receive never ran](138-onetbb-callbacks-stranded.md)
- [A flow graph waited for ever for a callback that `send_copy` had refused](140-flow-graph-refused-callback.md)
- [oneTBB callbacks stopped once each stack was half used](adapters-09-onetbb-full-stacks.md)
- [oneTBB callbacks started inside each other](clients-02-onetbb-callbacks-nest.md)
- [A flow graph dropped failures that no successor took](clients-05-flow-sink.md)
- [A oneTBB arena hung once every thread's callback was in `block_on`](endings-06-block-on-in-an-arena.md)
- [A cancelled flow graph dropped a failed send](endings-cancelled-graph.md)
- [A flow graph could drop a failed transfer](graph-drops-a-failed-transfer.md)
- [`block_on` for a commit or a save hung in a full oneTBB arena](graphs-steps-in-a-full-arena.md)
- [A oneTBB callback started inside one with a large frame](kernels-02-onetbb-large-frame.md)
- [On oneTBB, callbacks nested until the stack overflowed](new-onetbb-callbacks-buried.md)
- [A oneTBB callback that cancelled its context or suspended itself broke the queue](new-onetbb-callbacks-share-state.md)
- [With `Waker::network_thread`, oneTBB inherited the state of whoever pushed](new-onetbb-direct-wake-up.md)
- [A callback that cancelled its oneTBB context ended the process](onetbb-cancel-ends-the-process.md)
- [A oneTBB callback that waited for a later one hung](record-R14-onetbb-waiting-callbacks.md)
- [A spare thread ran beside a oneTBB callback that waited for slow output](runtimes-03-spare-shares-an-index.md)
- [A oneTBB callback started inside one whose loop had a slow part](runtimes-04-nests-in-a-slow-loop.md)
- [On a shared core, oneTBB's waiting threads were never found to wait](runtimes-shared-cores.md)
- [A failed get that a flow graph dropped reached no drain](status-failed-get-missed-the-drain.md)
- [A failed send that a flow graph had handled also failed the drain](teams-06-handled-send.md)

## StarPU

- [Under `--cores`, StarPU bound every rank to the same cores](032-starpu-ignores-cores.md)
- [A StarPU receive was confirmed, and the next task read the old data](103-starpu-home-elsewhere.md)
- [Two StarPU receives on one tag swapped their blocks](113-starpu-overlapping-sources.md)
- [A StarPU receive submitted before a crash took the next life's block](114-starpu-receive-outlives-peer.md)
- [A StarPU transfer fails only once its handle is ready](R45-late-starpu-handle.md)
- [A transfer on an inter-communicator went to the wrong rank](adapters-01-inter-communicator.md)
- [A freed communicator's message was delivered on its twin](adapters-02-freed-twin.md)
- [Two StarPU-MPI receives of one tag ended in the wrong order](adapters-04-callback-order.md)
- [A rank was lost while StarPU made many tasks ready](adapters-06-release-loses-the-rank.md)
- [The program's own MPI requests made no progress](adapters-08-own-mpi-stalls.md)
- [Starting StarPU-MPI waited for all ranks](adapters-13-start-in-turn.md)
- [The shutdown did not meet ranks without StarPU](adapters-14-rank-without-starpu.md)
- [A datatype that was registered before `main` crashed the program](adapters-15-datatype-in-constructor.md)
- [The shutdown used a freed communicator](adapters-16-freed-before-shutdown.md)
- [A StarPU-MPI program without `mpirun` was refused](adapters-17-without-mpirun.md)
- [`MPI_PROC_NULL` ended the job](adapters-19-proc-null.md)
- [Four stuck StarPU-MPI ranks could raise their budgets to all of a host's memory](adapters-21-shared-largest-budget.md)
- [A full early budget hung a rank that waited outside StarPU](adapters-22-full-budget-in-a-sleep.md)
- [A barrier on an inter-communicator did not wait](clients-08-barrier-between-groups.md)
- [A StarPU-MPI status had a count of 0](clients-10-status-count.md)
- [The library for StarPU-MPI trusted its peers' invitations and headers](fuzz-starpu-mpi-invitation.md)
- [A rank whose publish in PMIx failed fell back to MPI alone](graphs-publish-fails-on-one-rank.md)
- [A rank that waited in MPI hung a barrier, or kept its early budget full](graphs-waits-in-mpi.md)
- [The library entered MPI beside a task's call](kernels-01-own-mpi-in-a-task.md)
- [The program's MPI requests stood still until all ranks had started](kernels-06-own-send-at-the-start.md)
- [StarPU transfers swapped or hung across libraries, nodes and threads](new-starpu-lanes.md)
- [A plain post overtook a StarPU transfer whose handle was busy](new-starpu-plain-post-overtakes.md)
- [A StarPU send succeeded although its receive failed](new-starpu-short-message.md)
- [After `MPI_Comm_create_group`, communicators swapped messages](programs-01-create-group.md)
- [`starpu_mpi_wait_for_all` returned before parked sends had read their memory](programs-03-wait-for-all.md)
- [A start of StarPU-MPI around `MPI_Comm_dup` hung](runtimes-07-start-around-dup.md)
- [`starpu_mpi_barrier` did not meet `MPI_Barrier`](runtimes-08-mixed-barriers.md)
- [A wait on a communicator with ranks outside the job left sends pending](solvers-04-wider-wait.md)
- [`close` and `exit(0)` missed a failed `starpu::send`](solvers-06-starpu-send-unheard.md)
- [A StarPU matrix or block of 2^32 elements was cut short, with status 0](starpu-matrix-cut-short.md)

## Building and installing

- [Landfall did not build with fmt 8.1 or 12](031-other-versions-of-fmt.md)
- [The installed pages had dead links](065-dead-links-in-the-package.md)
- [An all-gather of `_Float16` did not link under GCC 12](kernels-08-gather-of-half-floats.md)
- [Two compiler flags broke programs](new-compiler-flags.md)
- [`Reduce::sum` on `__float128` did not link](new-quadruple-precision.md)
- [The library did not compile on RHEL 9](no-build-on-rhel-9.md)

## Graphs and `replay`

- [A graph's row was dropped for its label](120-graph-rows-dropped.md)
- [`replay` gave its error after 13 s](146-replay-late-exit.md)
- [`replay` took up to 26 times `--memory`](160-block-pool-kept-its-holes.md)
- [An added rank slows the replay for good](an-added-rank-slows-the-replay.md)
- [A graph or a table of hosts with two readings was run in one of them](graph-files-with-two-readings.md)
- [An input that was set off by a comma became a note](graph-input-spills-into-a-note.md)
- [A graph inside a task hid a failed send](graphs-03-graph-inside-a-task.md)
- [A failure that the graph had handled gave status 79](graphs-07-handled-failure-gives-79.md)
- [Behind a wrapper that cleared the environment, each replay ran the whole graph](hidden-replays-run-alone.md)
- [A graph whose numbers are grouped with spaces got other edges](new-graph-grouped-inputs.md)
- [`replay --link` ran faster than its lower bound](new-replay-beats-its-bound.md)
- [With a hosts file, every `replay` rank took the whole host](new-replay-takes-the-whole-host.md)
- [`replay` did not compare bytes 8 to 15 of a block](new-replay-unchecked-bytes.md)
- [Two ditto marks dropped a task or a host](operator-07-ditto-marks-drop-a-row.md)
- [A row of totals above a comment ran as a task](operator-08-total-above-a-comment.md)
- [After a cleaner, `replay` took silence for a receipt](output-12-cleaner-forges-a-receipt.md)
- [A replay of one rank within a larger launch lost its report](output-19-lone-replay-passes-the-gate.md)
- [`replay` ignored a folder under `--checkpoint-every 0`](saves-21-replay-ignores-its-folder.md)
- [A wait on a row left a synchronous send pending](solvers-03-wait-on-a-row.md)
- [`replay` hung on hosts with different numbers of cores](store-03-replay-hosts-differ.md)
- [`replay` failed on a graph that runs ahead](store-05-replay-runs-ahead.md)
- [`replay` took over twice its `--memory`](store-15-replay-over-memory.md)
- [A graph's `64,500` was misread in silence](store-18-thousands-in-a-graph.md)
- [A graph with notes, whose rows end in commas, was refused](upgrades-07-graph-with-notes.md)

## Slurm

- [A heterogeneous Slurm step failed without a cause](025-heterogeneous-step.md)
- [The manual's peer-event handler used its node after its end](149-peer-event-recipe.md)
- [The Slurm recipe died of a signal, and restarted ranks after SIGTERM](154-slurm-recipe-signals.md)
- [Five faults in and beside the Slurm recipe's fixes](arrays-01-faults-in-the-slurm-fixes.md)
- [The marks of Slurm tasks were read wrongly](gates-02-slurm-marks.md)
- [A stopped process held a finished Slurm job](launcher-12-stopped-rank-holds-slurm.md)
- [The metrics recipe replaced a good file with a cut one](new-metrics-recipe-on-a-full-disk.md)
- [A requeue hung the Slurm recipe, and left its folder](operations-02-requeue-hangs-recipe.md)
- [Under Slurm, a reset or a lost node dropped the result, with status 0](output-09-slurm-drops-output.md)
- [Restarts under the Slurm recipe failed once its keeper had died](recoveries-04-slurm-keeper-stays-down.md)
- [The Slurm recipe's keeper mended nothing while no rank followed it](restarts-01-slurm-keeper-stops-mending.md)
- [Slurm recorded 0 for a job that had lost a node](sites-01-slurm-lost-node-gives-0.md)
- [From Slurm 23.02, a job that outlived a node was recorded as failed](slurm-23-fails-a-recovered-job.md)
- [Slurm kept a job that had lost its batch script's node](slurm-keeps-a-job-without-its-script.md)
- [Under Slurm 26.05 with a topology, meeting by the node list timed out](slurm-numbers-tasks-by-topology.md)
- [Slurm's signals did not reach the program at most sites](slurm-warning-misses-the-program.md)
- [A node that was cut off failed a recovered job, from Slurm 23.02](status-cut-off-node-failed-a-recovered-job.md)
- [The Slurm recipe killed a restarted script that was working](sweeps-01-working-script-is-killed.md)
- [A Slurm task that was lost in an earlier stage disabled the watcher](sweeps-02-lost-task-holds-a-later-stage.md)
- [The Slurm watcher killed a script that was throttled by signals](touches-01-throttled-script-is-killed.md)
- [Ending one job of a Slurm array ended all the others](upgrades-01-cancel-ends-an-array.md)
- [The Slurm recipe killed a restarted script that was storing the results](upgrades-02-slurm-kills-a-restarted-script.md)
- [A Slurm job whose folder was swapped for a backup gave 255](upgrades-08-slurm-restored-folder.md)

## Checkpoints

- [A backup resumed from a branch that the user had abandoned](abandoned-branch-beats-the-last-backup.md)
- [In C, a block beside a larger pin was saved as the whole pin](c-pin-overrides-its-block.md)
- [In C, a save's `released` could run after its context had been freed](c-released-outlives-its-context.md)
- [A job that was failing for a notice took steps after its last save](commands-08-steps-after-the-last-save.md)
- [A job waited 30 s for copies that its folder had too](copies-in-the-folder-hold-up-the-job.md)
- [One dead link stalls all saves of a job that prints](dead-link-stalls-saves.md)
- [A save that fails deletes a backup's lone draft (open)](drafts-01-failed-save-deletes-a-lone-draft.md)
- [In a job of three, one drain made all saves wait for a hung folder](drain-of-a-third-waits-for-the-folder.md)
- [A job that was told to end lost the work since its last save to the folder](drains-01-last-save-misses-the-folder.md)
- [A host with SIGTERM left at a save that was only in memory, and the job then failed](drains-02-host-with-nowhere-to-go.md)
- [A rank was restarted on a host with SIGTERM, and a job's only rank had no last save](drains-restart-on-a-doomed-host.md)
- [A save whose files failed at their close was confirmed](failed-close-was-confirmed.md)
- [One process that could not be started ended the launcher in a resume](failed-start-ends-a-resume.md)
- [`finish` deleted the checkpoint of a result that a filter or a job of one could not get written](finish-misses-a-filters-result.md)
- [A save was confirmed although one rank's writes stayed private](folders-01-private-writes.md)
- [Ranks that left early, without `finish`, failed the job](folders-05-early-leavers.md)
- [A crash within 2 s of a close lost a checkpoint in memory](folders-06-crash-soon-after-a-close.md)
- [A part that only a viewer reads failed `finish` after a kill](folders-07-unread-part-fails-finish.md)
- [A job that lost rank 0 early was later refused its own checkpoint](folders-08-lost-first-rank-changes-subject.md)
- [Another user's draft stopped all saves in a folder with the sticky bit](folders-09-colleagues-draft.md)
- [Members that left before `finish` took a checkpoint in memory along](folders-12-leavers-take-copies.md)
- [`finish` succeeded while its folder was not mounted](folders-finish-succeeded-without-its-mount.md)
- [A restore of other parts let a run save over one that it could not read](folders-later-restore-excused-an-unread-part.md)
- [A member that was killed while it left counted as leaving for good](handovers-01-killed-leaver.md)
- [A replacement got no copies before it had restored](handovers-02-replacement-gets-no-copies.md)
- [After an outage, members that left handed nothing over](handovers-03-leavers-after-an-outage.md)
- [An exit handler could not wait for a save in memory](handovers-04-exit-handler-cannot-save.md)
- [A `close` that handed copies over outlasted its 6.8 s](handovers-06-close-outlasts-its-bound.md)
- [An image that two leavers offered took room twice](handovers-07-image-charged-twice.md)
- [Second copies took the room of last ones](heirs-01-spare-copies-take-the-room.md)
- [One refused call ended a handover](heirs-02-one-refusal.md)
- [An heir that was asked late got little time](heirs-03-late-heir.md)
- [A link that slowed down ended a handover](heirs-04-slowed-link.md)
- [A save during an exit was confirmed although nobody had room for it](heirs-05-refused-save.md)
- [An heir that stopped after its greeting made `close` late](heirs-06-heir-stopped-midway.md)
- [Heirs closed with success, and took the last copies along](heirs-take-the-last-copies.md)
- [A healed cut of the keeper's host retired healthy ranks, and lost a checkpoint](histories-01-healed-cut-retires-the-healthy.md)
- [`close` succeeded although a pending save was lost](histories-close-misses-pending-save.md)
- [A hiccup retired healthy ranks, and lost their checkpoint](journals-01-hiccup-retires-healthy-ranks.md)
- [A run that was refused the folder saved there later](journals-02-refused-run-saves-after-finish.md)
- [A second `restore` gave `bad_checkpoint` with every copy whole](journals-03-rollback-without-keeper-looks-lost.md)
- [Queued saves failed 12 and 18 s after a member's death](journals-04-queued-saves-fail-late.md)
- [A closing job said that its last save was made, though the folder had refused it](last-save-gives-up-on-the-folder.md)
- [One lasting block kept its whole save mapped](lasting-blocks-keep-every-save-mapped.md)
- [After an outage, the last hosts to return are retired with the last copies](late-hosts-lose-the-checkpoint.md)
- [A job that had resumed could fail although its work was done](launcher-resumed-job-is-taken-for-a-script.md)
- [A leader whose host lacked the mount called the checkpoint gone](leader-without-the-mount-ends-the-job.md)
- [One lost host under `--fan-out` took both copies of a checkpoint](leads-05-fan-out-loses-both-copies.md)
- [A second run deleted the first one's checkpoint](leads-06-second-run-deletes.md)
- [Another program resumed from this one's blocks](leads-07-other-program-resumes.md)
- [A checkpoint whose last part was empty could not be restored](leads-08-empty-last-part.md)
- [A rank that left during `landfall retire` gave its copies to the ranks that went](leaver-hands-its-copies-to-the-retired.md)
- [Ranks closed with success, and took the last copies of the checkpoint along](leavers-take-the-last-copies.md)
- [Leavers gave up on a paused heir after 10 s](ledgers-03-leavers-skip-a-paused-heir.md)
- [A save that ended during an exit was lost, or hung the exit](ledgers-06-save-during-an-exit.md)
- [A full disk under the launcher's output lost the report and the checkpoint](leftovers-01-launchers-full-disk.md)
- [`finish` deleted the newest checkpoint and left an older one](legacies-01-finish-leaves-an-older-step.md)
- [A queued `save` dropped the committed checkpoint](legacies-02-queued-save-drops-the-committed-one.md)
- [A failed save's images took the room of the confirmed ones](legacies-03-failed-save-takes-the-room.md)
- [A mount behind a link, or a packed checkpoint, gave `fresh`](linked-mount-point-gave-fresh.md)
- [A cut of 34 to 39 s lost a checkpoint in memory](long-cut-loses-the-last-copies.md)
- [A lost host took the lines of saved steps along, and the job gave 0](lost-host-takes-saved-lines.md)
- [On NFS, a job resumed from a folder that had been moved away](moved-folder-was-resumed.md)
- [A replaced rank 0 put an old checkpoint over a newer one](new-tomography-stale-root.md)
- [A job that a rank had submitted could not resume](next-job-inherits-a-resume.md)
- [The launcher deleted checkpoints that lay in its job folder](operator-01-launcher-deletes-checkpoints.md)
- [A folder that was merged from two backups resumed the wrong job](operator-03-merged-backups.md)
- [`finish` deleted the checkpoint before the result had reached the launcher](output-01-finish-deletes-before-the-result-is-out.md)
- [`finish` deleted the checkpoint of a result that was never written](output-02-finish-deletes-a-result-that-was-never-written.md)
- [A hiccup left the output with one copy, and the copies with no status](output-05-hiccup-drops-all-deputies.md)
- [A drain took the last copies of the output](output-06-drain-takes-the-last-copies.md)
- [A handover stopped the keeper while it waited for the output](output-07-handover-waits-for-the-output.md)
- [A result in `std::cout` was lost with the checkpoint](output-18-result-in-cout.md)
- [`finish` waited for an answer from an agent that had gone](output-20-finish-waits-for-a-gone-agent.md)
- [A rank that had silenced its output failed `finish`](output-21-silenced-rank-fails-finish.md)
- [Landfall's own warning about a dead link stalled every save](own-warning-stalls-saves.md)
- [With a long timeout, the launcher still killed the stopped holders of the last copies](patient-job-kills-stopped-partners.md)
- [An added host lost its rack, so one rack had both copies](pool-added-host-lost-its-rack.md)
- [A second `Checkpoints` skipped its work](public-04-second-checkpoints-skips-work.md)
- [`finish` left another user's checkpoint](public-05-finish-keeps-an-older-checkpoint.md)
- [A failed save with no callback was heard by nobody](public-06-save-with-no-callback.md)
- [A save behind an interrupted restore got invalid_argument](queued-save-got-invalid-argument.md)
- [A rank that was lost while `finish` cleared the folder gave status 0](rank-lost-while-finish-clears-the-folder.md)
- [The replacement of a rank that had closed was offered no copies](recoveries-01-restarted-leaver-gets-no-copies.md)
- [Each recovery left more old copies in memory](recoveries-pile-up-old-copies.md)
- [A restart hid a loss during `finish`, or did all the work again](restart-hides-a-loss-in-finish.md)
- [A fault amid a drain dropped the copies with the hosts that stay](restore-drops-the-stayers-copies.md)
- [A resume started from step 0, or took back a folder that it had lost](resume-forgets-its-run.md)
- [A resume went back to the folder's checkpoint, and did not tell the program](resume-hides-a-step-back.md)
- [A job that had resumed and finished gave 1 for a rank that it had left out](resumed-job-fails-for-a-left-out-rank.md)
- [`landfall retire` took the last copies from a job that keeps its own](retire-takes-a-programs-own-copies.md)
- [`landfall retire` destroyed a checkpoint in memory](retire-takes-the-last-copies.md)
- [A job on one host did not resume if a stopped rank had just been retired](retired-child-blocks-a-resume.md)
- [A save after a failed restore deleted the checkpoint](save-after-a-failed-restore.md)
- [A save was confirmed in a folder that was not shared](saves-01-unshared-folder.md)
- [A leader without the mount restored `fresh`](saves-02-missing-mount.md)
- [A retired leader deleted the next job's checkpoint](saves-04-old-leader-deletes.md)
- [A suspended job woke and deleted its successor's checkpoint](saves-05-lingering-job-deletes.md)
- [A copy without its seal restored `fresh`](saves-06-missing-seal.md)
- [A later job went back behind what `restore` had given](saves-07-restored-but-never-sealed.md)
- [A job deleted the seal of a linked backup](saves-09-linked-backup.md)
- [A save with no blocks stopped all later saves](saves-10-empty-save.md)
- [One killed save filled the disk for good](saves-11-killed-save-fills-the-disk.md)
- [A damaged seal stopped all saves](saves-12-damaged-seal.md)
- [Saves failed under a parent of mode 711](saves-13-unreadable-parent.md)
- [A save went on for 20 s after a peer was lost](saves-14-save-outlives-a-lost-peer.md)
- [A file that was truncated during a save crashed the process](saves-15-truncated-file-crashes.md)
- [A job that was killed in `finish` left its checkpoint](saves-16-finished-job-leaves-a-checkpoint.md)
- [`finish` succeeded although a checkpoint stayed](saves-17-finish-hides-a-failed-removal.md)
- [A power cut undid `finish`](saves-18-power-cut-undoes-finish.md)
- [A hung mount hung a save with no word](saves-20-hung-mount.md)
- [Copies in memory cost a quarter too much](saves-22-copies-cost-more-memory.md)
- [A save that answered a notice never went on to the folder](saves-at-notices-never-reach-the-folder.md)
- [A checkpoint in memory cost a rank one more copy than the manual said](saves-keep-a-third-copy.md)
- [A second survey resumed from the first one's checkpoint](second-survey-resumed-the-first.md)
- [`restore` gave `fresh` beside signs of an earlier save](signs-of-a-save-gave-fresh.md)
- [A twin that was refused in its first save saved after the other run's `finish` (open)](silences-02-twin-refused-in-a-save.md)
- [No save after `restore` had refused a draft beside an older checkpoint (open)](silences-03-no-save-after-a-refused-draft.md)
- [The launcher deleted the saved copy of a report](sites-03-launcher-deletes-saved-report.md)
- [A short cut of the launcher's host lost a checkpoint in memory](sites-04-cut-of-the-launchers-host.md)
- [A backup that was made during a save restored as `fresh`](sites-05-backup-during-a-save.md)
- [A checkpoint whose seal could not be read was deleted](sites-06-unreadable-rival.md)
- [A sound checkpoint was called bad](sound-checkpoint-called-bad.md)
- [Collectives, saves and `block_on` waited for the workers' tasks](steps-collectives-wait-for-tasks.md)
- [`block_on` in a task's own parallel region hung after `finish`](teams-07-nested-wait.md)
- [A backup that began in the first save gives `fresh` (open)](upgrades-04-backup-of-a-first-save.md)
- [`finish` failed a finished job when the keeper was briefly down](user-end-finish-without-the-keeper.md)
- [Freeing checkpoints in an `atexit` handler hung](user-end-freeing-checkpoints-hangs.md)
- [`restore` gave `fresh` on a closed node](user-end-restore-on-a-closed-node.md)

## `status`, `top`, traces and metrics

- [`status` spoke of a deadlock in a healthy job](033-status-saw-a-deadlock.md)
- [`status` named the wrong cause](051-status-named-the-wrong-cause.md)
- [A trace on a full disk was cut in silence, or aborted the run](122-trace-on-a-full-disk.md)
- [`status` guessed the addresses of a job on hosts](launcher-13-observers-guess-addresses.md)
- [`status` saw nothing when ranks waited in `next_view`](launcher-14-status-misses-next-view.md)
- [`status` blamed the ranks that waited at the next stage](launcher-15-status-blames-early-ranks.md)
- [`status` blamed the tags for a cut](launcher-16-status-blames-tags.md)
- [`top` blamed a rank of an even job with long steps](launcher-17-top-blames-an-even-job.md)
- [Three alerts misfired](launcher-18-alerts-misfire.md)
- [`top` missed a slow rank that had a free worker](launcher-21-top-misses-a-slow-rank.md)
- [`top` missed a worker that had been in one task since before it began](launcher-top-misses-a-long-task.md)
- [`status` showed another job's rank](leftovers-11-status-of-another-job.md)
- [`status` reported the old process of a replaced rank](new-status-of-a-replaced-process.md)
- [`status DIR` used an exported secret file](new-status-secret.md)
- [A kill cut a trace short, and the status was 0](operator-06-kill-cuts-a-trace.md)
- [`top` said "has more work" of a rank with the same tasks as the rest](top-guesses-more-work.md)

## The launcher

- [Under a PMIx launcher in a batch script, every rank was rank 0 of 1](026-pmix-in-slurm.md)
- [The launcher dropped output on a non-blocking pipe](121-output-on-nonblocking-pipe.md)
- [`run --hosts` accepted a secret file that all could read](128-hosts-open-secret.md)
- [`run --hosts` waited for ever for a host that had died](146-host-dies-under-ssh.md)
- [One of several added hosts stayed a spare, beside a vacant rank](addition-forgets-an-earlier-one.md)
- [Agents with different arguments formed one job](agents-with-other-commands-mix.md)
- [`attach` waited for good on a host whose agent was stopped](commands-03-attach-follows-a-stopped-host.md)
- [Ctrl-C on `--detach` left the job running, in silence](commands-04-interrupted-detach.md)
- [A rank was moved to a spare that had been drained](drains-02-drained-spare-gets-a-rank.md)
- [After a takeover, `add` waited for the agent of a drained host](drains-03-add-waits-for-an-old-agent.md)
- [As a container's first process, an agent reaped no orphans](first-process-leaves-zombies.md)
- [A spare took a living script's rank, or failed before its stage began](gates-03-spares-between-stages.md)
- [The launcher removed empty folders among a rank's results](guardian-removes-a-results-empty-folders.md)
- [A spare forked an old copy of the log](keeper-07-spare-forks-an-old-log.md)
- [Past 48 MB of ledger, no agent could take over](large-ledger-ends-all-takeovers.md)
- [Ctrl-Z ended a job on several hosts](launcher-06-ctrl-z.md)
- [The launcher waited for a retired rank](launcher-07-retired-rank-holds-the-launcher.md)
- [A crash on a spare host discarded its free slots](launcher-08-spare-slots-discarded.md)
- [A spare host got ranks at the start](launcher-09-spare-host-not-free.md)
- [Three ways in which a job with agents gave 0 wrongly, and one that left ranks](launcher-agents-give-false-statuses.md)
- [The launcher deleted the user's files in the job folder](launcher-deletes-the-users-files.md)
- [Two short outages ended every rank while the launcher's output was unread](leftovers-02-unread-output-and-an-outage.md)
- [The launcher gave a host up too late, or too soon](leftovers-03-silent-hosts.md)
- [The launcher waited for a stopped program behind a wrapper](leftovers-06-stopped-behind-a-wrapper.md)
- [A host's new agent is sent away for the last one's notice](new-agent-gets-the-last-ones-notice.md)
- [With the user's own `LANDFALL_JOB_ID`, one dropped ssh connection ended the job](new-dropped-connection-under-the-users-id.md)
- [Under `--hosts --restart`, the launcher killed healthy ranks as hung](new-healthy-ranks-killed-as-hung.md)
- [A large hosts file hung a remote rank's start](new-hosts-file-cut-short.md)
- [A remote rank in a process group of its own got no signal](new-remote-rank-in-its-own-group.md)
- [A remote restart waited for ranks that had finished](new-restart-after-the-others-finished.md)
- [Under `run --hosts --restart`, ranks that all failed before `join` could never start the job](new-restarts-could-not-start-the-job.md)
- [A remote rank's servant killed other people's processes](new-servant-outlived-its-keeper.md)
- [A rank that missed its roster was taken into the next program's job (fixed under `run --hosts`)](new-slept-through-a-stage.md)
- [A new supervisor waited 34 s for an agent that was gone](new-supervisor-waits-for-a-dead-agent.md)
- [Under `run --hosts`, a dead rank was not noticed while its ssh lived](new-unread-output-hides-a-remote-death.md)
- [A spare's next stage failed on a port that the last stage still had](next-stage-finds-its-port-in-use.md)
- [The only spare's hiccup made a notice end the job](only-spare-is-silent-during-a-notice.md)
- [The next stage missed ranks that had moved to a spare host](operator-09-next-stage-misses-moved-ranks.md)
- [The next stage lacked a rank that a spare had taken](operator-11-next-stage-misses-spare.md)
- [An old launcher removed a new job's folder](operator-12-old-launcher-ends-a-new-job.md)
- [A leaving agent went before its lines were printed](output-08-leaving-agent-drops-its-lines.md)
- [A terminal that echoed swallowed output](output-15-echo-swallows-output.md)
- [Over ssh, a drain gave 0 while the host still had lines](output-16-drain-over-ssh-takes-lines.md)
- [A failed `landfall add` spent the job's spare](pool-failed-add-spent-the-spare.md)
- [A spare's hiccup made the job fail at the next crash](pool-spares-hiccup-ended-the-job.md)
- [Three seconds at the process limit ended every agent of a detached job](process-limit-ends-agents.md)
- [A hung job folder hung the launcher](public-09-hung-folder-hangs-the-launcher.md)
- [A second of TCP resets ended every rank](resets-end-every-agent.md)
- [After a cleaner or a swap of the folder, a spare did not start its rank in the next stage](restarts-07-spare-forgets-its-rank.md)
- [A spare did not take a rank that was lost between stages](sites-08-spare-misses-loss-between-stages.md)
- [A program with LANDFALL_SIZE=1 entered its launcher's job](sites-10-lone-tool-enters-the-launch.md)
- [A spare waited 34 s for its lost parent in the tree](spare-waits-for-its-lost-parent.md)
- [With a hosts file, no spare started its rank in the next stage](standby-10-stage-misses-spare.md)
- [While an agent held a notice back, the status could be wrong both ways](status-under-a-held-notice.md)
- [Nine faults in the launcher's fixes](statuses-01-faults-in-the-launchers-fixes.md)
- [The end of a detached job's first agent was taken for the job's status](takeover-02-first-agents-end-taken-for-the-jobs.md)
- [Under `run --hosts`, a cleaned job folder was never mended](upgrades-09-cleaner-hides-a-job-on-hosts.md)
- [An outage of 15 to 20 s at the launcher's host ended the job](user-01-short-outage-ends-the-job.md)
- [Ranks outlived a launcher whose host was lost](user-02-lost-launcher-leaves-ranks.md)
- [Behind a shared ssh connection, a lost host hung the launcher](user-03-ssh-master-hangs-the-launcher.md)
- [A terminal echoed the secret](user-04-terminal-prints-the-secret.md)

## The keeper, views and replacements

- [`--restart` never replaced a stopped rank](050-restart-stopped-rank.md)
- [A rank received from an old process after its replacement had joined](074-receives-from-an-old-life.md)
- [Destroying an old `Collectives` turned off its successor's check for restarts](082-restart-check-turned-off.md)
- [A failed allocation on a progress thread aborted the process](097-out-of-memory.md)
- [A replacement's multicast got the tile that its predecessor had asked for](111-multicast-previous-incarnation.md)
- [A fresh replacement's messages succeeded on a revoked channel](116-replacement-on-a-revoked-channel.md)
- [A replaced process acknowledged fences](130-replaced-acknowledges.md)
- [A short cut failed a replacement's `join`](132-rejoin-hiccup.md)
- [A replacement could not find a running job](133-cannot-find-the-job.md)
- [`readmit` failed as the replacement started, and another rank's restarts held up a `join`](134-readmit-and-endless-join.md)
- [A cut in the middle of `readmit` left the replacement waiting](135-half-readmitted.md)
- [A verdict waited behind a flood of `inspect` calls](145-verdicts-behind-posts.md)
- [A failed restart, hosts from a pipe, and a folder with a blank went wrong](155-launcher-edges.md)
- [A keeper that stands still holds a retirement back](a-stalled-keeper-holds-a-retirement-back.md)
- [`landfall abort` gave 0 although the job ran on](abort-that-tells-nobody-gives-0.md)
- [Five flaws of the keeper's new rules](anchors-01-flaws-of-the-new-rules.md)
- [The keeper retired running ranks before every verdict was in](blame-before-every-verdict.md)
- [A cleaner fails a local job that commits and has no recovery](cleaner-fails-a-commit.md)
- [A collective of an old view failed a drain in the next](clients-07-old-view-fails-drain.md)
- [On a full disk, a job could not be aborted](commands-01-full-disk-blocks-abort.md)
- [After a takeover, each commit waited 40 ms](commits-wait-for-a-delayed-acknowledgement.md)
- [The remedy for a late keeper did nothing, or retired a healthy replacement](copies-05-no-way-to-excuse-a-founder.md)
- [Aborts that waited for the keeper did not hold](copies-07-aborts-that-wait.md)
- [Two keepers counted one rank's pledge, and the job split](copies-10-a-pledge-counted-by-two-keepers.md)
- [After a crash of the keeper's host, no new keeper started](crash-emptied-the-job-folder.md)
- [With the stated descriptor limit no view began, and nothing said why](descriptor-limit-starves-the-keeper.md)
- [A keeper that was killed while busy left no legacy](everything-01-busy-keeper-leaves-no-legacy.md)
- [The recovery loop died in an outage of the keeper](example-died-in-a-keeper-outage.md)
- [A retired leader woke, and shut out the next job](folders-03-retired-leader-publishes.md)
- [A new process loses each race for the log](frequent-commits-shut-out-a-replacement.md)
- [A final commit waited for ever behind held-back errors](gates-05-held-errors-hold-the-commit.md)
- [A leaver missed a replacement that had only just joined](handovers-08-unintroduced-replacement.md)
- [When a cut healed, the keeper retired the ranks that came back second](healing-cut-retires-the-slower.md)
- [A restart of the keeper stranded replacements in `join`](histories-02-keeper-restart-strands-joiners.md)
- [An old keeper came back and split the job](keeper-01-two-keepers-split.md)
- [One rank that was cut off retired all that had not asked yet](keeper-03-one-rank-retires-the-rest.md)
- [Three outages of the network retired five ranks of six](keeper-04-three-outages.md)
- [A commit that took effect was answered `revoked`](keeper-05-landed-commit-says-revoked.md)
- [A retirement was never heard](keeper-06-retirement-is-never-heard.md)
- [A retired process aborted the job, or forked its log](keeper-08-retired-process-aborts.md)
- [A keeper that was restarted before the first view never served](keeper-09-restart-before-first-view.md)
- [Closed ranks kept a new keeper unsure, with no error](keeper-10-closed-ranks-hang.md)
- [A long path to the keeper hung `next_view`, or retired a healthy rank](keeper-11-far-keeper.md)
- [A long log kept a replacement out](keeper-12-long-log-shuts-out.md)
- [A keeper on a slow link never relearned a long log](keeper-13-long-log-is-never-relearned.md)
- [A keeper on a folder with no log never served](keeper-14-empty-folder.md)
- [A restart of the keeper failed the founders' `join`](keeper-15-restart-fails-join.md)
- [The wrong rank was retired: the first to notice a cut, or the last to notice its end](keeper-17-mixed-timeouts.md)
- [`no_keeper` came after up to 16 s](keeper-18-no-keeper-comes-late.md)
- [The keeper now and then missed a crash](keeper-crash-before-the-mark.md)
- [A replaced keeper enters a crash, and its own rank is retired for that](keeper-enters-a-crash-alone.md)
- [Behind address translation, one crash ended the job](keeper-is-named-by-a-private-address.md)
- [Ranks put nobody through to the keeper, if its first answer had been lost](keeper-relays-never-learned-its-address.md)
- [A keeper on the small side of a cut retires the large one](keeper-retires-the-larger-side.md)
- [A copy of the folder from before the first view split the job](keepers-01-early-copy-splits.md)
- [A commit ended up to 16.5 s after a cut](keepers-02-commit-ends-late.md)
- [Crashes elsewhere stalled the keeper's host](keepers-03-crashes-stall-keepers-host.md)
- [A keeper that had been replaced could not inherit from its successor](keepers-04-old-keeper-unseats-the-new.md)
- [A second listed keeper took a rank whose link to the first was dead](keepers-05-standby-takes-a-rank.md)
- [`--dead` for the dead rank alone was not enough](keepers-06-dead-word-is-not-enough.md)
- [A restart of the keeper and a crash, both before the first view, stalled the job](keepers-07-restart-before-first-view.md)
- [A supervisor's host that dropped large packets was never replaced](large-packets-block-the-election.md)
- [A restart after the final commit turned a failure into success](launcher-01-restart-hides-a-failure.md)
- [`--min-ranks` hid failures, and did not bound the last view](launcher-02-min-ranks-hides-a-failure.md)
- [An abort dropped output that ranks had flushed](launcher-04-abort-loses-output.md)
- [An abort was restarted](launcher-11-abort-restarted.md)
- [A rebooted keeper brought an older view back](leads-01-rebooted-keeper-forgets.md)
- [A confirmed commit was lost with one host](leads-02-lone-commit-is-lost.md)
- [`landfall retire` split a job](leads-03-retiring-by-hand-splits.md)
- [A restarted keeper retired up to 230 healthy ranks](leads-04-large-job-retires-the-healthy.md)
- [Two stages forked the log of a restarted keeper](leads-10-stages-fork-the-log.md)
- [A member that never reached a new keeper was awaited for ever](leads-11-unheard-rank-is-awaited.md)
- [A third keeper never became sure](leads-12-keeper-killed-twice.md)
- [Two replaced processes go on exchanging messages behind a cut](leads-13-replaced-pair.md)
- [A replacement handed nothing on, and one that rejoined a shrunken job got nothing](ledgers-02-new-heirs-pass-nothing-on.md)
- [A replacement took a program's messages on channel 0xF0000000](ledgers-04-replacement-swallows-messages.md)
- [Many replacements of closed ranks were retired inside `join`](ledgers-08-many-restarts-retired-in-join.md)
- [`LandfallJobStuck` missed ranks that wait in `next_view`](leftovers-12-stuck-in-next-view.md)
- [A job whose ranks all fail gives the status of a restart](leftovers-13-restart-hides-the-status.md)
- [Once every rank had moved to another port, none could be replaced](new-all-ranks-on-other-ports.md)
- [A `docker0` ended joins, and kept replacements out](new-bridge-address-misleads.md)
- [Many ranks that were replaced at once could bury each other](new-replacing-a-rack.md)
- [After 64 rounds, a restart that repeated a finished one met a later round](new-restart-forgot-late-rounds.md)
- [A restart joined two processes' output into one line](new-restart-joins-two-lines.md)
- [The restart of a rank that had died in `join` met the others in another stage](new-restart-of-a-rank-that-died-in-join.md)
- [A restarted script met the other ranks in the wrong program](new-restarted-script-in-the-wrong-program.md)
- [Restarts were told that the job had ended, while its other ranks waited in `join`](new-roster-died-with-its-holders.md)
- [A tomography job failed although its result was complete](new-tomography-late-replacement.md)
- [A host with SIGTERM was drained again and again, until the job had no restart left](notice-spends-all-restarts.md)
- [Processes that were replaced long ago kept two replacements out](old-evictions-block-replacements.md)
- [An old keeper put back an entry that the job had gone on without](old-keeper-puts-back-its-own-entry.md)
- [One crash used up all restarts while the job folder was full](operations-01-full-folder-spends-restarts.md)
- [A backup that was restored under a running keeper left a gap in the log](operator-13-restored-folder-stays-old.md)
- [A restored backup named a dead keeper for good](operator-14-restored-folder-hides-keeper.md)
- [The operator's word is refused beside a second keeper and an old folder](operator-reads-an-old-folder-beside-a-standby.md)
- [A replacement behind a damaging link joined late](paths-05-the-one-relay-of-a-silent-call.md)
- [A pending commit was entered again in the next view, and a real one was then lost](pending-commit-enters-the-next-view.md)
- [A host that returns just after a commit undoes a step](plan-is-applied-at-an-old-commit.md)
- [A stale stage barred later ones, and misled `retire`](pledges-01-stale-stage.md)
- [`retire --dead` succeeded without retiring, or retired and failed](pledges-02-retire-and-its-status-disagree.md)
- [A late keeper gave no first view once most founders were restarted](pledges-03-restart-under-a-late-keeper.md)
- [A rank that closed and then failed was never left out or replaced](public-08-closed-then-failed.md)
- [A rank that was lost after the final commit gave status 0](rank-lost-after-the-final-commit.md)
- [Ranks stayed on a relay to a new keeper](ranks-stayed-on-a-relay-to-a-new-keeper.md)
- [Ranks went back to an old keeper that woke, and its successor retired them](ranks-went-back-to-a-keeper-that-woke.md)
- [Commands and spares had no detour to the keeper](record-R31-commands-take-no-detour.md)
- [`retires_the_fewest` excused the partner of a victim's dead link](record-R65-either-end-of-a-dead-link.md)
- [A rank on a host that passes no blocks was retired and restarted for ever](record-r18-bad-host-rejoins.md)
- [A full job folder spent all restarts, and failed commits](recoveries-03-nearly-full-folder.md)
- [`run_in_views` did not wait for a late keeper if `peer_timeout` was under a second](recovery-loop-guesses-no-keeper.md)
- [A relay keeps a rank with an old keeper](relay-leads-to-an-old-keeper.md)
- [A restarted rank's call got the answer to its predecessor's](reply-to-an-earlier-life.md)
- [Under mpirun with a keeper, an abort often printed no cause](restarts-04-abort-with-no-cause.md)
- [Dropped commits that a rank brought back shifted the log's indices](restored-commits-shifted-the-log.md)
- [A replacement's revocation missed a rank that had readmitted it](revocation-misses-a-readmitting-rank.md)
- [Rounding cleared the suspicion of a dead rank, and a commit failed after 10.7 s](rounding-cleared-the-suspicion-of-a-dead-rank.md)
- [A crash that always came at the same step was restarted for ever](same-crash-is-restarted-for-ever.md)
- [Of hosts that return from an outage, the slower one is retired](second-late-host-is-retired.md)
- [Five faults in and beside the keeper's latest fixes](silences-01-faults-in-the-keepers-fixes.md)
- [A cleaner of TMPDIR stopped restarts and later stages](sites-11-cleaner-of-tmpdir.md)
- [A stage without views lacked a rank, and the status was 0](sites-14-later-stage-lacks-a-rank.md)
- [Under `landfall keeper`, a stage failed for a rank that the last had gone on without](sites-17-next-stage-awaits-a-retired-rank.md)
- [An old keeper admitted replacements, and split the job](standby-01-old-keeper-admits-and-splits.md)
- [Commands wrote to an early copy of the folder while the keeper was down](standby-04-early-copy-is-written.md)
- [A true `--dead` brought an older view back](standby-05-dead-word-revives-older-view.md)
- [An idle keeper at the first address shut replacements out](standby-07-standby-shuts-out-replacement.md)
- [Ranks took 6 s to find a standby keeper](standby-08-standby-is-found-too-late.md)
- [A replacement had joined, but could not go on alone](standby-09-lone-replacement.md)
- [A restart took an emptied job folder for a new one](standby-11-emptied-folder.md)
- [Jobs with two keepers stalled after all was healed](standby-12-stalls-with-two-keepers.md)
- [A copy of the folder from before a late keeper forked the log](standby-13-late-keepers-early-copy.md)
- [An abort was forgotten if the keeper was down or unsure](standby-14-abort-is-forgotten.md)
- [A replaced process queues one batch of receives when it wakes (open, with no fix)](stopped-batch-completes-late.md)
- [A group in a shrunk view waited for the dead rank](store-04-group-in-shrunk-view.md)
- [The supervisor waited for a stopped rank, and spent restarts in vain](supervisor-waits-and-spends-in-vain.md)
- [After a takeover, a vacant rank's replacement was refused](unbacked-replacement-shuts-a-rank-out.md)
- [Each view kept 3.5 KB](user-05-views-keep-memory.md)
- [A stopped rank on a healthy host was never restarted](user-06-stopped-rank-not-restarted.md)
- [One fault after another started the clock again](verdict-03-each-step-had-its-own-clock.md)
- [A view began just as a verdict on one of its members fell](views-01-view-begins-as-a-verdict-falls.md)
- [A newcomer that came just as a view began was never let in](views-a-newcomer-as-a-view-began.md)
- [A cut of the keeper for under 5 s failed a commit](views-keepers-hiccup-failed-a-commit.md)

## Joining and stages

- [`join` passed although a rank could not be called](021-unreachable-ranks.md)
- [A job's next program joined the one before (fixed in part)](078-next-program-joined-the-last.md)
- [Runs with the same id, or none, were taken for one job](078-runs-taken-for-one-job.md)
- [A hiccup failed `join`](099-hiccup-fails-join.md)
- [Jobs with job folders took each other's messages](124-folder-job-ignores-id.md)
- [A job adopted another user's folder and secret](126-folder-of-another-user.md)
- [Idle callers locked a job's ranks out of `join`](129-idle-callers.md)
- [One kill of rank 0 at the start made the folder stale](131-root-dies-in-join.md)
- [`join` hung inside `dlopen`](144-join-inside-dlopen.md)
- [`join` named the wrong cause or the wrong ranks](157-wrong-cause.md)
- [After a cleaner, another user could have a rank overwrite its user's files](another-user-takes-a-cleaned-folder.md)
- [A hiccup at a stage's deadline, or an old log, fails a join (open)](blames-02-faults-at-a-joins-deadline.md)
- [The new limit on joins held up urgent and healthy gets](blocks-01-join-limit-holds-gets.md)
- [With frequent changes of members, no write reached the folder](changes-starve-the-folder.md)
- [After a `chmod -R`, a job left its secret and blocked the next run](chmod-leaves-the-secret.md)
- [A working folder behind a link was not found on the hosts](commands-05-working-folder-behind-a-link.md)
- [`add` refused a host's own line of the hosts file](commands-07-add-refuses-the-hosts-own-line.md)
- [A `std::new_handler` that was set after `join` made a shortage fatal](core-14-later-new-handler.md)
- [A newcomer that died in `join` keeps its rank from the spares](dead-newcomer-keeps-a-rank-from-spares.md)
- [An empty folder meant both not begun and finished](empty-folder-meant-two-things.md)
- [Status 3 became 79 if a shared library's constructor had joined](exits-07-status-lost-after-early-join.md)
- [A finished job with `--stage` hung, and then gave 255](finished-stage-waits-for-a-lost-host.md)
- [A folder that 0.4 left after two kills was refused](folders-04-released-folder-refused.md)
- [A relative folder failed below a folder that the user may not search](folders-10-closed-ancestor.md)
- [A slow reader of a running job's folder got `fresh`](folders-11-slow-listing.md)
- [Merged backups of two jobs of 0.4 passed for one job's](folders-13-two-histories-of-the-release.md)
- [A tool used up the stage of a launch of one rank](gates-04-tool-in-a-job-of-one.md)
- [A folder that came back late split the job](keeper-02-late-folder-splits.md)
- [Under `--link`, a crash during a swap of the job folder forked the log](known-crash-during-restore-under-link.md)
- [A second `mpirun` got the first one's job id](launcher-10-mpirun-id-reused.md)
- [The ledger kept every roster of every stage](ledger-keeps-every-roster.md)
- [The next stage missed a rank that had moved between stages](leftovers-04-moved-ranks.md)
- [Two programs that are given one name become one job](leftovers-08-programs-of-one-name.md)
- [A job whose folder was moments behind dropped confirmed steps](near-folder-drops-confirmed-steps.md)
- [With a hosts file and no rank, a process ran alone](new-hosts-without-rank.md)
- [SIGTERM killed a rank that had just moved, and the job failed with an old folder](notice-finds-a-new-rank.md)
- [A stage's result was only in the supervisor's memory](output-11-result-only-in-memory.md)
- [No host could be added once those of the hosts file had all left](pool-no-host-could-come-after-the-listed.md)
- [`landfall drain` on an ended job's folder drained another job](pool-old-folder-drained-a-new-job.md)
- [A hung job folder hung `next_view` and `close`](public-09-hung-folder-hangs-views.md)
- [A job folder that had lost files was taken for a new one](public-10-damaged-folder-taken-for-new.md)
- [A link that damages packets kept ranks from joining](record-04-damage-ends-the-search.md)
- [A typed secret was cheap to guess from a recorded handshake](record-R46-cheap-guesses.md)
- [A rename that NFS repeated failed `join`](repeated-rename-failed-join.md)
- [Results under names such as `volume-0` are removed from the job folder](results-with-familiar-names-are-removed.md)
- [A rank that ran as root could not join a user's job](root-rank-refuses-its-users-folder.md)
- [A relative folder moved with `chdir`](saves-08-relative-folder.md)
- [Two scripts of one interpreter, or two programs with an exchange, become one job](scripts-and-exchanges-mix.md)
- [A rank that is back in time for a third stage is thrown out (open)](silences-04-rank-back-for-a-third-stage.md)
- [An outage as a stage began ended the job](sites-07-outage-between-stages.md)
- [A job folder that took no writes for a moment ended the job](sites-09-full-folder-strands-next-stage.md)
- [A crash while the job folder was swapped for a backup forked the log](sites-13-crash-during-restore.md)
- [One stopped rank kept a job from resuming from its folder](stopped-rank-blocks-a-resume.md)
- [Two programs with one name became one job](two-programs-became-one-job.md)
- [Two backups of one job of 0.4, in one folder, are refused (open)](upgrades-05-two-backups-of-one-old-job.md)

## Collectives

- [A collective's error waited for a free worker, and could blame the wrong rank](081-collective-waits-for-a-worker.md)
- [A barrier went on waiting after a member had closed without entering](082-member-closes-early.md)
- [`drain` succeeded for a collective that had failed, or was still writing](107-drain-misses-collectives.md)
- [A `Collectives` that was made again took another operation's messages](109-collectives-made-again.md)
- [A multicast relayed a chunk that it had failed to get](110-multicast-relays-a-hole.md)
- [A collective of one member succeeded on a revoked channel and on a closed node](116-collective-of-one.md)
- [An allreduce succeeded on differing types, and lost a NaN under `-Ofast`](117-allreduce-types.md)
- [A combining function that used `parallel_for` deadlocked the allreduce](139-combiner-deadlock.md)
- [Three crashes in the collectives: a freed queue, scratch alignment and a null buffer](150-collective-crashes.md)
- [Each good multicast to one receiver counted as a failure](162-multicast-counts-failures.md)
- [A multicast receiver relayed up to three tiles, and a bad tile crashed](163-multicast-link-load.md)
- [A barrier waited for a message that followed it](adapters-07-barrier-after-receive.md)
- [Another gather passed for the repeat of a refused one](blocks-03-gather-passes-for-repeat.md)
- [Reductions and multicasts of two threads on one tag were mixed](clients-01-two-threads-mix.md)
- [`close` did not return a collective's failure](clients-06-collective-unheard-at-close.md)
- [`all_gather` did not compare types](clients-09-gather-other-types.md)
- [An allreduce with a function gave its members different bits](function-sums-in-the-workers-environment.md)
- [With many collectives pending, errors came after 12 to 36 s](many-collectives-fail-late.md)
- [A multicast ignored `exact_size` and `header`](multicast-ignores-its-options.md)
- [An allreduce with a bad buffer killed the rank that combined](new-allreduce-bad-buffer.md)
- [A group's multicast to any rank waited for the whole job](new-multicast-to-any.md)
- [A full early budget hung a pair's barrier](programs-06-pairs-barrier.md)
- [A collective failed with `peer_lost`, and no peer event matched](record-R43-a-barrier-ahead-of-its-event.md)
- [ThreadSanitizer reported a race in a correct program's sum](sanitizer-misses-a-collectives-turn.md)
- [A multicast hung when ranks shared hosts](store-01-multicast-hangs.md)
- [50,000 multicasts revoked their channel](store-07-multicasts-use-limit.md)
- [50,000 pending allreduces took 540 MiB](store-17-pending-allreduces.md)
- [A pair's barrier waited for room at a rank outside it](teams-08-barrier-and-outsider.md)

## The store

- [Askers of small blocks made an owner grow without a bound](askers-grow-an-owner.md)
- [An owner's own gets starved behind a stream of its grants](asks-starve-behind-grants.md)
- [A get that came before its block lost its priority](blocks-04-early-get-loses-priority.md)
- [After 2^32 calls, a call could get the reply to another](call-numbers-wrap-onto-a-pending-call.md)
- [A copy ahead of a drain bound a reference to a missing store](checkpoint-a-store-that-is-not-there.md)
- [A failed get whose callback was queued left the status 0](endings-05-failed-get-unheard-at-exit.md)
- [A paused owner was flooded, and a trickle of slow blocks held up other gets](endings-09-line-of-fetches.md)
- [Pinned blocks made a cache of 128 MiB take 205](endings-12-padding-passes-the-cap.md)
- [Seed 805 of `whole_record.sh` has gets that take over five timeouts (open)](everything-seed-805-slow-gets.md)
- [A get soon after a readmission waited for ever](get-waits-for-a-dead-download.md)
- [The last host got only one copy](ledgers-01-last-host-gets-one-copy.md)
- [The gets of a killed owner never failed](store-02-lost-owner-never-reported.md)
- [A waiting `get_all` held a withdrawn block](store-06-waiting-get-holds-block.md)
- [A long line of gets stalled records and errors](store-08-deep-line.md)
- [A slow holder sent a whole block while its owner was idle](store-09-slow-holder.md)
- [A get tried each stopped holder in turn](store-10-silent-holders.md)
- [An urgent get waited behind 50,000 small ones](store-11-urgent-get-starves.md)
- [One pin kept a destroyed store's whole cache](store-13-old-caches-stay.md)
- [Gets made their owner grow without bound](store-14-owner-memory.md)
- [A cache of 256 MiB took 408](store-16-cache-over-cap.md)
- [Failing a deep line of gets was late on crowded cores](store-19-failing-a-deep-line.md)

## Closing and exiting

- [A clean close was taken for a crash](079-close-during-a-cut.md)
- [A post from an exit handler wrote into freed memory](102-post-at-exit.md)
- [On a closed node, completions overtook each other](118-order-on-a-closed-node.md)
- [Without a shutdown, the first rank to exit ended the others](adapters-20-no-shutdown.md)
- [A chain of `AtOnce` callbacks overflowed the stack in `close`](at-once-chain-overflows-the-stack.md)
- [A bare `close` lost sends with status 0](bare-close-loses-sends.md)
- [A served call said `not_delivered`, and a dropped one's failure went unheard](call-had-two-outcomes.md)
- [`attach` printed nothing of a job that had left no status](commands-02-attach-hides-a-dead-job.md)
- [Sends succeeded although the receiver was in `exit`](core-01-exit-confirms-unqueued.md)
- [A failure in the ready queue was lost at `exit(0)`](core-02-queued-failure-at-exit.md)
- [`exit(0)` dropped the last confirmation](core-03-exit-drops-confirmation.md)
- [`exit(0)` passed for a crash](core-04-exit-taken-for-crash.md)
- [`exit(3)` ended with 79 if the node was static](core-05-status-replaced.md)
- [`quick_exit(0)` hid a lost send](core-12-quick-exit.md)
- [`exit(0)` inside a queue's `push` looked like a crash](core-15-exit-inside-a-turn.md)
- [Ranks that leave without a close make the rest a minority](early-leavers-stop-the-rest.md)
- [`exit(0)` dropped the news that a receive's source had left](exit-drops-a-queued-peer-left.md)
- [A failed receive without a callback gave status 0](failed-receive-goes-unheard.md)
- [A rank left before the job had decided to close](failed-successor-lets-its-rank-leave-unclosed.md)
- [A program that crashed behind `| tee` gave status 0](failure-behind-a-pipe-gives-0.md)
- [A closing rank kept the last departures to itself](last-departure-not-passed-on.md)
- [A peer's status hid that of the rank that had failed](launcher-22-peer-hides-the-status.md)
- [`close` waited for each member in turn behind a link that drops large packets](ledgers-05-close-waits-for-each-in-turn.md)
- [Ranks in containers each ran alone, with status 0](leftovers-09-hidden-ranks.md)
- [`exit` from several callbacks at once crashed](new-exit-from-many-callbacks.md)
- [`exit` did not end while a peer kept sending](new-exit-under-traffic.md)
- [A second job evicted the first after an exit code of 255](new-second-job-evicts-by-exit-code.md)
- [A job that a signal had cut short gave status 0](obliged-signal-gives-0.md)
- [A job that said that it would fail gave status 0](obliging-ranks-give-status-0.md)
- [A removed or cut `output` lost lines, with status 0](output-13-damaged-output-goes-unnoticed.md)
- [A notice killed the ranks of a job that was about to exit with 0](pool-notice-killed-a-finished-job.md)
- [A member that closed left parts with one copy](public-02-closed-member-halves-a-checkpoint.md)
- [A forked child hung in `exit` under AddressSanitizer](record-R70-fork-under-a-sanitizer.md)
- [The tomography example exited with 0 unfinished](saves-19-tomography-succeeds-unfinished.md)
- [A dead connection took the report, with status 0](sites-02-dead-connection-takes-report.md)
- [A failed `async_receive` left status 0](solvers-07-awaited-receive.md)
- [A detached job gave 0 with lines of its output missing](takeover-01-full-disk-gives-status-0.md)
- [A wrapper's last work was killed or ignored, with status 0](wrappers-last-work-is-cut-off.md)

## Links, routes and lost peers

- [A dial connected to itself](023-self-connect.md)
- [A buffer in a stalled page fault (45 and 83), still open](045-stalled-page-faults.md)
- [Hosts tables were misread in silence](054-hosts-tables-misread.md)
- [A tile waits for ever behind a blocked port](056-blocked-port.md)
- [A dial that connects and then hears nothing](057-dial-that-only-connects.md)
- [Faults of single connections gave errors after 10 s](080-faults-of-single-connections.md)
- [Errors that still come after 10 s](085-late-errors.md)
- [A proxy that kept the caller's port hid a cut](086-proxy-that-keeps-the-port.md)
- [A hiccup on a very slow link lost the peer](088-hiccup-on-a-slow-link.md)
- [A rank with few sockets was lost behind a limit on calls](090-few-sockets-and-a-limit-on-calls.md)
- [A queue in the link lost peers while dials waited for sockets](091-queue-in-the-link.md)
- [A `peer_timeout` too short to work was accepted](093-timeout-too-short.md)
- [A relay that loses or repeats one read](108-frame-positions.md)
- [`Completion::peer` blamed rank 0 for another rank's loss](119-wrong-culprit.md)
- [No lease ever held on a very slow path](136-no-lease-on-a-slow-path.md)
- [A cut just after a message lost an idle peer](148-idle-peer-lost.md)
- [Signals were lost while ranks were starting](153-signals-while-starting.md)
- [A late first host caused a storm of dials](158-late-host-storm.md)
- [One long-lived receive silenced `warn_after`](161-warn-after.md)
- [Short pauses around a cut let the smaller side go on](blames-01-pauses-turn-the-blame.md)
- [29 s without the supervisor's port ended the job](closed-port-ends-the-job.md)
- [Founders counted for both sides of a cut](copies-01-founders-counted-twice.md)
- [One lost host during a pause has all other ranks killed](cut-in-a-pause-kills-the-stopped.md)
- [A cut of 4.6 s gave `no_keeper`](everything-02-short-cut-gives-no-keeper.md)
- [A healthy hub was lost, and its links were called dead](full-hub-is-lost.md)
- [A slow connection lost half of a committed result](gates-01-slow-ssh-loses-result.md)
- [A login that hung stalled the job for good](hung-login-stalls-the-job.md)
- [A late founder began its copy of the log with the wrong roster](late-founder-began-its-log-wrongly.md)
- [A majority that is always heard just too late hangs every receive](late-majority-hangs.md)
- [A job that had lost every rank began again](launcher-03-job-starts-afresh.md)
- [Lost standard error was no failure](launcher-05-lost-errors.md)
- [A host's orderly reboot ended a job that a power cut did not](launcher-reboot-in-order-ends-job.md)
- [A longer heartbeat delays a notice behind a relay that swallows](longer-heartbeat-delays-a-notice.md)
- [Two lone programs in batch scripts collided on a port](new-batch-alone-takes-port.md)
- [After a cut, the most urgent call-backs came last](new-call-backs-out-of-order.md)
- [A dial ended twice](new-dial-that-ended-twice.md)
- [A long timeout slowed repair, and broke its peers' promises](new-long-timeouts-slowed-repair.md)
- [Many cancels that lost stalled their receiver](new-lost-cancels-stall.md)
- [A rank that the others had lost revoked their fresh channels](new-lost-rank-revokes.md)
- [A job that printed steadily lost lines with one host](output-04-steady-output-has-one-copy.md)
- [An empty file counted as lost output](output-14-empty-file-counts-as-lost.md)
- [A busy peer was lost to a short silence](paths-01-silence-without-a-fault.md)
- [Long paths gave errors late, and lost peers that had a detour](paths-02-long-paths.md)
- [Ranks with few sockets lost peers that had a route](paths-03-searches-with-few-sockets.md)
- [An error came late if only handshakes passed, and then stopped](paths-06-only-handshakes-pass.md)
- [Errors are still late on a slow link that drops large packets](paths-07-slow-link-among-three.md)
- [A tile hangs on a long path that drops or damages large packets](paths-08-tiles-hung-on-long-paths.md)
- [Two hiccups a few seconds apart lose a peer on a long path](paths-09-two-hiccups-on-a-long-path.md)
- [A rank that came back late from a planned departure undid finished work](pool-late-successor-undid-work.md)
- [Each move used up a port, or took that of another rank](pool-moves-used-up-the-ports.md)
- [A job that had just grown could not outlive its first host](pool-new-hosts-got-their-votes-late.md)
- [The racks of a hosts table were misread in silence](pool-racks-of-a-table-were-misread.md)
- [A clock that was a minute behind cut another host's drain short](pool-slow-clock-cut-a-drain-short.md)
- [A job on fewer ranks dropped parts in silence](public-03-fewer-ranks-drop-parts.md)
- [A sender lost a healthy receiver behind its own queue](queues-01-answers-behind-a-senders-queue.md)
- [A stopped peer was lost late behind a queue within the limit](queues-02-late-loss-within-the-limit.md)
- [A stall that was over made a later stop show after up to 14 s](queues-03-old-stall-hides-a-stop.md)
- [Ranks that had lost their variables each ran as a job of one](ranks-without-a-size-ran-alone.md)
- [A first host that rebooted before its network founded a second job, which ended the first](rebooted-first-host-ends-the-job.md)
- [One dead link kept a job of 12 ranks a host from starting](record-01-go-betweens-by-host.md)
- [A dead link lost the peer on a long path](record-02-long-paths.md)
- [No padded trial from a round trip of 40 ms, or with two ranks](record-03-padding-on-long-paths.md)
- [Relays and calls back used only the advertised address](record-06-all-cards.md)
- [Padded trials passed a link that dropped the largest packets](record-10-large-mtu.md)
- [Ranks with few sockets took no detour](record-R26-few-sockets.md)
- [Refuted: a recorded connection could be played again](record-R51-replayed-handshakes.md)
- [Records waited for half a minute at a hub whose link was full](records-starve-at-a-full-hub.md)
- [A connection that dies in an outage fails late](sites-16-connection-dies-in-outage.md)
- [`landfall_close` from another language lost sends in silence](status-close-from-another-language-was-silent.md)
- [Under systemd or `timeout`, a host's notice did not drain it](stopped-service-skips-the-drain.md)
- [A slow page of one block stalled all relays](store-12-slow-page-stalls-relays.md)
- [A hiccup of proxies lost a healthy peer of a rank with few sockets](swallowed-calls-hold-the-heartbeats-sockets.md)
- [A first host that booted before its network founded a second job](takeover-03-first-host-founds-a-second-job.md)
- [Two short cuts, 1.2 s apart, lose the sender of a tile](two-cuts-a-second-apart-lose-a-tile.md)
- [A slow rank was lost while its records were crossing](verdict-01-acknowledgements-behind-records.md)
- [A hiccup lost a slow or distant peer in the middle of its repair](verdict-02-repair-cut-short.md)
- [A lost host counted against the next election](waiting-restart-gives-a-dead-agent-a-vote.md)

## Threads, buffers and memory

- [A correct program got reports under ThreadSanitizer](052-thread-sanitizer.md)
- [Short pieces of another user's truncated file raised SIGBUS](055-another-users-file.md)
- [Borrowing a core kept schedulers from ending, and slowed lockstep programs](059-borrowing-a-core.md)
- [A callback waited behind an idle worker that was held](060-held-idle-worker.md)
- [A change of the process's cores was undone or missed](062-change-of-cores.md)
- [A queue with its own `worker_count` had no upgrade step](066-worker-count-upgrade-step.md)
- [A record's bad buffer killed the process](095-bad-record-buffers.md)
- [A handler's captures were destroyed on the control thread](141-captures-on-the-control-thread.md)
- [Another thread's `fflush(NULL)` stopped the control thread](142-stdio-lock.md)
- [A few MiB of thread-local data overflowed the library's stacks](151-large-thread-local-data.md)
- [A program that trapped underflow got SIGFPE from the library](152-floating-point-traps.md)
- [Open offers took more memory than they were charged](160-open-offers.md)
- [A thread that waited in a node with a priority ran no callbacks](adapters-10-onetbb-priority-node.md)
- [`block_on` took a thread that had once helped for a worker](block-on-takes-a-helper-for-a-worker.md)
- [A dropped `Pending` swallowed its failure](core-07-dropped-pending.md)
- [A handler that chained as documented was killed](core-10-chained-handler-killed.md)
- [A handler that was put back broke the guard](core-11-handler-put-back.md)
- [A slow page pauses other small messages (open)](core-16-slow-pages-pause-others.md)
- [Completions with none of the program's code waited for a worker](empty-completions-wait-for-a-worker.md)
- [A posting thread read its send after handing it over](express-send-read-after-its-claim.md)
- [A callback's tasks never ran once every worker was in block_on](graphs-04-left-tasks.md)
- [A SendNode's delivered send held drains until a worker was free](graphs-08-send-node-holds-drains.md)
- [A bad buffer crashes a program that has just reset SIGSEGV (open)](known-default-action-meets-bad-buffer.md)
- [SIGTERM to half of the hosts left the job with no supervisor](leavers-resign-too-early.md)
- [Assigning a `Function` one that its own captures hold used freed memory](new-function-assigned-from-its-capture.md)
- [An idle peer cost over a kilobyte](new-idle-memory.md)
- [`~ThreadPool` let idle workers go while a job still waited for another](new-pool-ends-early.md)
- [A strided or two-dimensional container was taken for contiguous elements](new-strided-buffer.md)
- [Hosts that were gone for good loaded the supervisor for the rest of the job](pool-gone-hosts-flooded-the-ledger.md)
- [A host whose rank was left out was never used again](pool-host-is-never-used-after-its-rank-was-left-out.md)
- [A job of one rank got no notice](pool-job-of-one-got-no-notice.md)
- [`--detach` gave all ranks the first host's rack and interface](pool-one-hosts-variables-reached-all.md)
- [A null buffer let later messages into the wrong receives](public-01-null-buffer-shifts.md)
- [SIGTERM to all processes kept ranks from saving](public-12-sigterm-ends-the-keeper.md)
- [R63: a record waited for a thread's start for each slow buffer](record-R63-a-thread-for-each-slow-buffer.md)
- [A forked child damaged a part](saves-03-fork-damages-a-part.md)
- [A shard that waited for a core never got a turn](shards-02-recalled-before-each-turn.md)
- [Each rank got SIGTERM two or three times](sigterm-comes-twice.md)
- [A crash with a core dump cost a healthy host](slow-core-dump-costs-the-host.md)
- [A slow sweep of signals gives each rank SIGTERM twice](slow-sweep-sends-sigterm-twice.md)
- [An interpreter's code and option values were taken for its script](spawned-python-workers-are-refused.md)
- [Two scripts lose their premises on crowded cores](tests-two-scripts-outrun-their-premises.md)
- [The urgent readers inherited a background worker's class](urgent-readers-in-the-background.md)
- [A slow page in an urgent send stopped the engine](urgent-slow-page-stops-the-engine.md)

## Messages

- [A tile whose file was truncated in flight killed either end](096-tile-truncated-in-flight.md)
- [With two drains pending, the one that covered a failure succeeded](104-overlapping-drains.md)
- [A drain succeeded after a deferred post had failed](105-drain-and-deferred-posts.md)
- [Past the limit of pending operations, sends were dropped and a drain succeeded](106-dropped-at-the-limit.md)
- [A cancelled receive's message slipped into a later receive](115-cancel-across-sources.md)
- [Four tools succeeded on what they should have refused or finished](123-tools-that-succeeded.md)
- [A subscription never served a sender that was refused earlier](137-subscription-starves.md)
- [A coroutine waited for ever for a refused `send_copy`](140-pending-and-send-copy.md)
- [A cancel held up other operations](143-cancels-that-wait.md)
- [Half a second of resets passed for a crash](147-refusals-from-a-firewall.md)
- [The sum of send latencies overflowed](162-latency-sum.md)
- [A receiver with no descriptor left did not name the limit](163-no-descriptor-at-a-receiver.md)
- [`send_copy`'s limit was off at half the budget and at huge sizes](163-send-copy-limits.md)
- [C: an operation's id was written after its callback had run](164-c-id-written-late.md)
- [Tiles waited for over 8 s while records took a detour](R25-tiles-stalled-beside-a-detour.md)
- [A parked send stayed behind a larger one](adapters-12-parked-behind-a-tile.md)
- [Each waiting send kept a packed copy](adapters-18-packed-sends.md)
- [`block_on` passed the callbacks of a queue that keeps their order](block-on-passes-a-plain-queue.md)
- [`Flood.OfEagerMessagesInOrder` often did not fill its budget](ci-02-flood-took-bundles.md)
- [Live twins were refused only after wrong data had been delivered](clients-04-live-twins.md)
- [Later sends passed one that met the limit on operations](core-06-refused-post-shifts.md)
- [Held messages used up the limit on operations](core-08-held-messages-use-limit.md)
- [Tiles used up the process's mappings](core-09-tiles-use-up-mappings.md)
- [A refusal named rank 0 and tag 0](core-13-refusal-names-wrong-peer.md)
- [A refused post revoked its channel after a cancel or in a new session](endings-07-refusal-outlives-its-place.md)
- [The first fix of refused posts gave wrong messages](exits-01-gaps-gave-wrong-messages.md)
- [A drain missed the failure of a dropped `Pending`](exits-06-drain-misses-dropped-pending.md)
- [A leftover that filled the disk to the last block was never removed](folders-02-full-disk-keeps-its-leftover.md)
- [A capture ended beside an ordered callback](graphs-02-ordered-capture.md)
- [A waiting drain missed the failure of a plain `put_into`](graphs-put-into-and-a-waiting-drain.md)
- [A drain missed a dropped `Pending` whose callback was wrapped](handovers-05-wrapped-pending.md)
- [An overdue ordered callback's captures were destroyed beside the next callback](kernels-04-overdue-ordered-captures.md)
- [A csh login refused arguments with `!` or a line break](new-arguments-under-csh.md)
- [A cancel is slow among many distinct sets of sources (open)](new-cancel-among-many-sets.md)
- [A cancel won although a message had passed its receive](new-cancel-of-a-failing-receive.md)
- [A cancel walked a deep queue in one step](new-cancel-walks-a-deep-queue.md)
- [A deferred post escaped a cancel, and a wrapped one escapes its session](new-deferred-posts.md)
- [Operation ids repeated after 2^32 posts](new-operation-ids-repeat.md)
- [A record that was always damaged stayed pending while small frames passed it](new-record-always-damaged.md)
- [A throttle took the cancel that was meant for the program's task group](new-throttle-takes-the-cancel.md)
- [One failed tile to self failed every operation with self, and the next message slipped](new-tile-to-self-fails-others.md)
- [A peer's tiles starved behind a debt for tiles that never moved](new-tiles-starve-behind-a-debt.md)
- [The tasks of a C callback outlived its completion](openmp-c-callbacks-arguments.md)
- [A drain killed a rank that was flushing its last lines](output-17-drain-kills-a-rank-that-flushes.md)
- [Short records sometimes never overflowed a capped flow](overflow-never-began.md)
- [A readmission could leave an operation waiting for ever](paths-04-readmissions-that-hung.md)
- [`landfall drain` failed at once if it began in a hiccup](pool-drain-failed-in-a-hiccup.md)
- [A drain gave 0 with a rank still on that machine](pool-drain-left-a-rank-on-the-machine.md)
- [`on_room` spun at the limit on operations](public-11-on-room-spins.md)
- [A rank could not reach its own host once the first card had gone](record-07-own-host.md)
- [R1: a successful send that was not received](record-R01-a-send-that-was-not-received.md)
- [R2: an offer that succeeded with no arrival](record-R02-an-offer-with-no-arrival.md)
- [A full budget that was taken newest first seemed to take minutes](record-R15-backwards-drain.md)
- [Half a million cancels made one long turn](record-R60-cancels-make-a-long-turn.md)
- [`HeavyWakeUps` did not end in 560 s](record-R61-a-million-ping-pongs.md)
- [`no_stall` let a tile wait for almost 20 s, and skipped the services](record-R68-a-stall-across-a-faults-end.md)
- [`released` said `cancelled` for a block that was withdrawn as usual](released-says-cancelled.md)
- [A full early budget went unnoticed while a transfer waited for its handle](runtimes-06-swap-in-place.md)
- [A send passed an earlier one just after shards were merged](shards-01-send-passed-a-stray.md)
- [A cancel of a post that had failed shifted later messages](solvers-01-cancel-after-a-refusal.md)
- [A drain succeeded over a `SendNode`'s failed send](solvers-08-drain-and-send-node.md)
- [Nothing reported a `SendNode`'s send that was cancelled with an earlier one](solvers-09-graphs-cancelled-send.md)
- [A dropped `Pending` with a wrapped callback hid failures](solvers-10-wrapped-pending.md)
- [The shutdown dropped a message that had no receive](solvers-11-shutdown-drops-message.md)
- [A refused call lifted the rule of anchors](standby-03-refusal-taken-for-death.md)
- [Tasks of a plug-in's callbacks read freed captures](teams-02-plugin-captures.md)
- [Parked sends behind a synchronous one never got room](teams-09-behind-a-synchronous-send.md)
- [A part that was made again with `prepare --only` was refused](upgrades-06-part-prepared-again.md)
- [An urgent message slipped into a cancelled receive](urgent-copy-passes-a-cancel.md)
- [After 2^32 urgent messages, one could pass an earlier one of its tag](urgent-match-outlives-a-lap.md)
- [An urgent receive was confirmed and never called back](urgent-reader-declines-the-engines-job.md)

## Other

- [Slowness was taken for a fault](058-slowness-taken-for-faults.md)
- [The checksum left the vector registers dirty](061-vector-registers.md)
- [The live process of a rank was evicted](077-live-process-evicted.md)
- [Two local jobs on one `--job-dir` mixed](125-run-gives-no-id.md)
- [Ranks listened on more addresses than they were told to](127-listening-too-widely.md)
- [Slow, stale and local names kept a job from starting](156-names.md)
- [C's options did not override the environment](159-c-options-override.md)
- [A firewall's resets passed for a crash](R29-resets-pass-for-a-crash.md)
- [A host's processes enter a large job one at a time](a-hosts-processes-enter-one-at-a-time.md)
- [`attach` believed another user's files](attach-believes-another-user.md)
- [A job on one host started afresh on a bare mount point](bare-mount-of-one-host.md)
- [A new job with both levels did not start if one host lacked the mount](both-levels-need-every-mount.md)
- [Commands hid the cause](commands-06-causes-are-hidden.md)
- [A rank that leaves as planned counts as finished, and its successor undoes work](dismissed-rank-counts-as-finished.md)
- [Ranks that left with 0 did not count against `--min-ranks`](early-leavers-pass-min-ranks.md)
- [Eight fresh schedules with shards failed](eight-schedules-with-shards.md)
- [A failure that `main` returns past its node becomes 79 (open)](endings-11-return-3-becomes-79.md)
- [A start that failed for a moment was taken as final](failed-start-is-final.md)
- [A host that could not run a supervisor won every election](failed-supervisor-wins-every-election.md)
- [A first host that had rebooted founded a second job](first-host-founds-a-second-job.md)
- [After a takeover, the first host is called thousands of times a second](first-host-is-called-without-a-pause.md)
- [Five regressions from the adapters' last fixes](frames-five-regressions.md)
- [An idle peer passed a kilobyte again](idle-peer-passes-a-kilobyte-again.md)
- [An `operator new` that calls no handler makes a shortage fatal (open)](known-new-without-a-handler.md)
- [In a container, each rank ran as a job of one](leads-09-cleared-environment.md)
- [Handlers with room waited for a tick, and two outcomes were wrong](new-handlers-not-woken.md)
- [A read of thousands of small frames made one long turn](new-long-turn-of-small-frames.md)
- [Three documented ways of getting Landfall could fail](new-packaging.md)
- [A `ready_at` was seconds too early](new-ready-at-too-early.md)
- [`on_room` crashed once the node had been freed](new-room-after-the-node-is-freed.md)
- [`--mtu` under 1280 never started](new-small-mtu.md)
- [On NFSv3, a waiting process never saw a file](nfsv3-misses-a-file.md)
- [The first fix for crashes behind a pipe missed five forms, and failed one sound job](notes-miss-a-crash.md)
- [One killed supervisor and an outage ended the job](one-killed-supervisor-and-an-outage-end-the-job.md)
- [A lone rank's second program never ran](operator-04-lone-rank-skips-a-program.md)
- [Output was never synced](output-03-output-is-never-synced.md)
- [A requeue wiped the output so far](output-10-requeue-wipes-the-output.md)
- [A pause at the end failed a job whose ranks all returned 0](pause-at-the-end-gives-79.md)
- [A dropped `Pending` still hid three kinds of failure](programs-05-dropped-pending-hides-failures.md)
- [ThreadSanitizer reported races in a correct program with shards or urgent channels](sanitizer-misses-shards-and-the-urgent-lane.md)
- [A shard's call could wait for the next tick](shard-calls-a-dozing-node.md)
- [An outage of 20 s ended a job that followed the manual](sites-12-switch-outage-ends-job.md)
- [An outage of 22 to 30 s could end ranks](sites-15-outage-near-the-deadline.md)
- [A slow host was kept if few of its ranks were busy](slow-host-of-many-ranks-is-kept.md)
- [A job stayed slower after its first recovery](slower-after-a-recovery.md)
- [A request released its handle before the wait](solvers-05-request-frees-handle.md)
- [A gap in the log was never mended, and was written into](standby-06-gaps-in-the-log.md)
- [A takeover needed every host's name, and commands gave up on a slow name server](takeover-needs-names.md)
- [Three interfaces whose plain use could give a wrong answer](unsafe-defaults.md)
- [A merged backup gave an older step, although a draft showed a later one](upgrades-03-draft-beside-an-older-backup.md)
