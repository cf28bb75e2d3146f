# Journal

Each entry is one design decision: the problem, what was tried with its numbers, what failed, and why the choice fell
as it did. Entries are not rewritten when the code moves on, so [the docs](../docs) have today's design.
[patches/](patches) has designs that lost, and [unshipped/](unshipped) a large change that was never released.

## Messages

- [How event-driven completion replaces test-polling](event-driven-completion.md)
- [Who waits for a confirmation, and for a lost packet](prompt-confirmations.md)
- [The cost of a record](cost-of-a-record.md)
- [What limits the rate of records](record-rate.md)
- [Bundles: more threads for records, with one matcher](bundles.md)
- [How far one matching thread can go](one-matcher.md)
- [Mid-sized messages: a share instead of a threshold](mid-sized-messages.md)
- [Refusal instead of credit](refusal-instead-of-credit.md)
- [Bounded turns, replies and waits in messaging](bounded-turns.md)
- [Remembering revoked channels](revocations.md)
- [Faces of short runs](short-runs.md)
- [Fine tasks: what a sleeping design pays](fine-tasks.md)
- [Who reads and writes a block](who-reads-and-writes.md)
- [Reading a block straight into its buffer](blocks-in-place.md)
- [Sends that miss the express lane, and other waits for a core](sends-that-miss-the-lane.md)
- [Urgent records, and fair service](urgent-records.md)
- [A send's failure that nobody hears](unheard-failures.md)

## Tiles

- [Grants, and letting TCP keep the queue short](grants-and-the-wire-limit.md)
- [Pushing a block's head](pushing-heads.md)
- [Pushing a block whole or not at all](whole-heads.md)
- [Spreading the window](spreading-the-window.md)
- [The window across machines](window-across-machines.md)
- [Who sends the chunks](who-sends-the-chunks.md)
- [Copying tiles](copying-tiles.md)
- [The new window and heads on eight machines](eight-machines.md)
- [Tiles beside busy workers, other streams and pauses](busy-cores-and-shared-links.md)
- [Records under tiles](records-under-tiles.md)
- [The movers' lock](movers-lock.md)
- [What tiles cost a busy rank](what-tiles-cost-a-busy-rank.md)
- [A sender with many receivers](a-sender-with-many-receivers.md)
- [What is left in `bulk`, `tiles` and `shallow-port`](what-is-left-for-tiles.md)
- [Several interfaces](several-interfaces.md)
- [A store of blocks that relay themselves](store.md)
- [Graphs that are bound by a hub's tiles](hub-graphs.md)
- [Priorities and chunks of relayed blocks](priorities-of-relays.md)

## Threads and buffers

- [Idle workers on the sockets](idle-workers.md)
- [A core for the progress threads](borrowing-a-core.md)
- [Two calls that sleep where the control thread must not](stalls-in-the-kernel.md)
- [Slow and bad buffers](slow-and-bad-buffers.md)
- [A page fault in a record's buffer](slow-record-buffers.md)
- [Exceptions on progress threads, and exit() in a callback](exceptions-and-exit.md)
- [What the code assumes of other software](assumptions.md)
- [Bad buffers without a tax](bad-buffers-without-a-tax.md)
- [Reserving cores for the progress threads](reserved-cores.md)

## Failures

- [The failure detector](failure-detector.md)
- [Knowing who is alive without a mesh](liveness-and-leaving.md)
- [Errors within 8 s](error-deadline.md)
- [Evidence is end to end](end-to-end-evidence.md)
- [When a tile has stalled](bulk-stalls.md)
- [Scale: a busy rank is not a dead one](scale.md)
- [Five late or misplaced errors under the job's own load](late-under-load.md)
- [Going round a dead link](routes.md)
- [Chains of relays, and searches that add no load](chains.md)
- [The last dead links: few sockets, the keeper, and crowded hosts](last-dead-links.md)
- [The last late errors, and a host that loses one of two networks](last-late-errors.md)
- [One verdict on a path](one-verdict.md)
- [Naming jobs in place of guessing their stage](names.md)
- [One log decides who holds a rank](one-log.md)
- [Views](views.md)
- [Checkpoints, and a replay that resumes](checkpoints.md)
- [One run saves in a folder](one-run-in-a-folder.md)
- [Thousands of ranks on one host](thousands-of-ranks.md)

## Interfaces and tools

- [Handing completions to other people's schedulers](adapters.md)
- [Detached tasks in a team of one](openmp-team-of-one.md)
- [The C interface](c-interface.md)
- [Multicast and the other collectives](multicast.md)
- [Joining: short calls over a tree, and addresses by evidence](joining.md)
- [Starting ranks, and leaving nothing behind](launcher.md)
- [One agent for each host](agents.md)
- [The graph runner](graph-runner.md)
- [What the tools share, and what stays apart](shared-logic.md)
- [OpenMP as a plain ready queue](openmp-ready-queue.md)
- [The oneTBB adapter on oneTBB's public interface](onetbb-public-interface.md)
- [A backlog for every queue](backlog-of-each-queue.md)
- [Bounding the early messages of StarPU-MPI programs](starpu-mpi.md)
- [StarPU's idle workers give way](starpu-idle-workers.md)
- [Sums: a butterfly for large arrays, and a tree for small ones](sums.md)
- [Watching a job](watching-a-job.md)

## Checking

- [Simulation](simulation.md)
- [Model-checking the failure detector](model-checking.md)
- [Checking the promises on real processes](chaos.md)
- [Model-made audits of the promises](audit.md)
- [A model-made review from a newcomer's side](review.md)
- [Measuring the library's memory under load](measuring-the-librarys-memory.md)
- [The failures in large simulated schedules](large-schedules.md)
- [The checks of 0.4](checks-of-0.4.md)
- [The promises, checked on 0.4](promises-checked-on-0.4.md)
- [Old programs, old files and bad input, before 0.4](compatibility-of-0.4.md)

## Measuring

- [Measuring as the user runs](measuring-as-the-user-runs.md)
- [Comparing with Open MPI, UCX and ZeroMQ](comparison.md)
- [Where a graph's time over the bound goes](time-over-the-bound.md)
- [Trade-offs, built both ways](trade-offs.md)
- [The performance of 0.1.0](performance-of-0.1.0.md)
- [The performance of 0.2](performance-of-0.2.md)
- [The performance of 1e30fed, shortly before 0.4](performance-of-1e30fed.md)
- [The gate](the-gate.md)
- [The main job beside the peers](the-main-job-beside-the-peers.md)
- [What the hub of the main job paid for each turn](the-hubs-turns.md)
- [The main job's other targets: urgent records, shipped queues and `malloc`](the-main-jobs-other-targets.md)
- [Where a solver's step waits](where-a-solver-waits.md)
- [A solver's bursts](solvers-bursts.md)
- [The main job on 512 machines](on-512-machines.md)
- [What faults cost on separate machines](faults-on-machines.md)

## Fixing

- [Collectives on a scheduler that is late, or reorders](collectives-and-schedulers.md)
- [When a replacement's `join` may return](fencing.md)
- [Margins of the tests that rest on a measured value](margins-of-tests.md)
- [Standing in front of an OpenMP runtime](openmp-entry-points.md)
- [Fault scripts whose outcome changed](scripts-that-changed.md)
- [The checks after the last fixes](last-checks.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [What the fixes of 0.5 cost](cost-of-0.5.md)

## Bugs

One entry for each: who found it, its cause, the fix, its test and its cost. An entry says so if part of the bug is still open.

- [`join` passed although a rank could not be called](bugs/021-unreachable-ranks.md)
- [A dial connected to itself](bugs/023-self-connect.md)
- [A heterogeneous Slurm step failed without a cause](bugs/025-heterogeneous-step.md)
- [Under a PMIx launcher in a batch script, every rank was rank 0 of 1](bugs/026-pmix-in-slurm.md)
- [Landfall did not build with fmt 8.1 or 12](bugs/031-other-versions-of-fmt.md)
- [Under `--cores`, StarPU bound every rank to the same cores](bugs/032-starpu-ignores-cores.md)
- [`status` spoke of a deadlock in a healthy job](bugs/033-status-saw-a-deadlock.md)
- [A buffer in a stalled page fault (45 and 83), still open](bugs/045-stalled-page-faults.md)
- [`--restart` never replaced a stopped rank](bugs/050-restart-stopped-rank.md)
- [`status` named the wrong cause](bugs/051-status-named-the-wrong-cause.md)
- [A correct program got reports under ThreadSanitizer](bugs/052-thread-sanitizer.md)
- [Hosts tables were misread in silence](bugs/054-hosts-tables-misread.md)
- [Short pieces of another user's truncated file raised SIGBUS](bugs/055-another-users-file.md)
- [A tile waits for ever behind a blocked port](bugs/056-blocked-port.md)
- [A dial that connects and then hears nothing](bugs/057-dial-that-only-connects.md)
- [Slowness was taken for a fault](bugs/058-slowness-taken-for-faults.md)
- [Borrowing a core kept schedulers from ending, and slowed lockstep programs](bugs/059-borrowing-a-core.md)
- [A callback waited behind an idle worker that was held](bugs/060-held-idle-worker.md)
- [The checksum left the vector registers dirty](bugs/061-vector-registers.md)
- [A change of the process's cores was undone or missed](bugs/062-change-of-cores.md)
- [`OMP_PLACES` and Landfall's threads](bugs/063-openmp-places.md)
- [The installed pages had dead links](bugs/065-dead-links-in-the-package.md)
- [A queue with its own `worker_count` had no upgrade step](bugs/066-worker-count-upgrade-step.md)
- [A rank received from an old process after its replacement had joined](bugs/074-receives-from-an-old-life.md)
- [The live process of a rank was evicted](bugs/077-live-process-evicted.md)
- [A job's next program joined the one before (fixed in part)](bugs/078-next-program-joined-the-last.md)
- [Runs with the same id, or none, were taken for one job](bugs/078-runs-taken-for-one-job.md)
- [A clean close was taken for a crash](bugs/079-close-during-a-cut.md)
- [Faults of single connections gave errors after 10 s](bugs/080-faults-of-single-connections.md)
- [A collective's error waited for a free worker, and could blame the wrong rank](bugs/081-collective-waits-for-a-worker.md)
- [A barrier went on waiting after a member had closed without entering](bugs/082-member-closes-early.md)
- [Destroying an old `Collectives` turned off its successor's check for restarts](bugs/082-restart-check-turned-off.md)
- [Errors that still come after 10 s](bugs/085-late-errors.md)
- [A proxy that kept the caller's port hid a cut](bugs/086-proxy-that-keeps-the-port.md)
- [OpenMP teams of one hung or aborted, and so did a cancelled task group on libomp](bugs/087-openmp-team-of-one.md)
- [A hiccup on a very slow link lost the peer](bugs/088-hiccup-on-a-slow-link.md)
- [A rank with few sockets was lost behind a limit on calls](bugs/090-few-sockets-and-a-limit-on-calls.md)
- [A queue in the link lost peers while dials waited for sockets](bugs/091-queue-in-the-link.md)
- [A `peer_timeout` too short to work was accepted](bugs/093-timeout-too-short.md)
- [A record's bad buffer killed the process](bugs/095-bad-record-buffers.md)
- [A tile whose file was truncated in flight killed either end](bugs/096-tile-truncated-in-flight.md)
- [A failed allocation on a progress thread aborted the process](bugs/097-out-of-memory.md)
- [libomp 14 can abort when an undeferred task waits for a dependence](bugs/098-libomp-dependence-race.md)
- [`exit` crashed in a oneTBB callback, and waited for a peer's traffic](bugs/098-onetbb-exit.md)
- [A hiccup failed `join`](bugs/099-hiccup-fails-join.md)
- [A post from an exit handler wrote into freed memory](bugs/102-post-at-exit.md)
- [A StarPU receive was confirmed, and the next task read the old data](bugs/103-starpu-home-elsewhere.md)
- [With two drains pending, the one that covered a failure succeeded](bugs/104-overlapping-drains.md)
- [A drain succeeded after a deferred post had failed](bugs/105-drain-and-deferred-posts.md)
- [Past the limit of pending operations, sends were dropped and a drain succeeded](bugs/106-dropped-at-the-limit.md)
- [`drain` succeeded for a collective that had failed, or was still writing](bugs/107-drain-misses-collectives.md)
- [A relay that loses or repeats one read](bugs/108-frame-positions.md)
- [A `Collectives` that was made again took another operation's messages](bugs/109-collectives-made-again.md)
- [A multicast relayed a chunk that it had failed to get](bugs/110-multicast-relays-a-hole.md)
- [A replacement's multicast got the tile that its predecessor had asked for](bugs/111-multicast-previous-incarnation.md)
- [An OpenMP consumer that a task created ran before its block had come](bugs/112-openmp-tasks-of-tasks.md)
- [Two StarPU receives on one tag swapped their blocks](bugs/113-starpu-overlapping-sources.md)
- [A StarPU receive submitted before a crash took the next life's block](bugs/114-starpu-receive-outlives-peer.md)
- [A cancelled receive's message slipped into a later receive](bugs/115-cancel-across-sources.md)
- [A collective of one member succeeded on a revoked channel and on a closed node](bugs/116-collective-of-one.md)
- [A fresh replacement's messages succeeded on a revoked channel](bugs/116-replacement-on-a-revoked-channel.md)
- [An allreduce succeeded on differing types, and lost a NaN under `-Ofast`](bugs/117-allreduce-types.md)
- [On a closed node, completions overtook each other](bugs/118-order-on-a-closed-node.md)
- [`Completion::peer` blamed rank 0 for another rank's loss](bugs/119-wrong-culprit.md)
- [A graph's row was dropped for its label](bugs/120-graph-rows-dropped.md)
- [The launcher dropped output on a non-blocking pipe](bugs/121-output-on-nonblocking-pipe.md)
- [A trace on a full disk was cut in silence, or aborted the run](bugs/122-trace-on-a-full-disk.md)
- [Four tools succeeded on what they should have refused or finished](bugs/123-tools-that-succeeded.md)
- [Jobs with job folders took each other's messages](bugs/124-folder-job-ignores-id.md)
- [Two local jobs on one `--job-dir` mixed](bugs/125-run-gives-no-id.md)
- [A job adopted another user's folder and secret](bugs/126-folder-of-another-user.md)
- [Ranks listened on more addresses than they were told to](bugs/127-listening-too-widely.md)
- [`run --hosts` accepted a secret file that all could read](bugs/128-hosts-open-secret.md)
- [Idle callers locked a job's ranks out of `join`](bugs/129-idle-callers.md)
- [A replaced process acknowledged fences](bugs/130-replaced-acknowledges.md)
- [One kill of rank 0 at the start made the folder stale](bugs/131-root-dies-in-join.md)
- [A short cut failed a replacement's `join`](bugs/132-rejoin-hiccup.md)
- [A replacement could not find a running job](bugs/133-cannot-find-the-job.md)
- [`readmit` failed as the replacement started, and another rank's restarts held up a `join`](bugs/134-readmit-and-endless-join.md)
- [A cut in the middle of `readmit` left the replacement waiting](bugs/135-half-readmitted.md)
- [No lease ever held on a very slow path](bugs/136-no-lease-on-a-slow-path.md)
- [A subscription never served a sender that was refused earlier](bugs/137-subscription-starves.md)
- [On oneTBB, the callback of a finished receive never ran](bugs/138-onetbb-callbacks-stranded.md)
- [A combining function that used `parallel_for` deadlocked the allreduce](bugs/139-combiner-deadlock.md)
- [A flow graph waited for ever for a callback that `send_copy` had refused](bugs/140-flow-graph-refused-callback.md)
- [A coroutine waited for ever for a refused `send_copy`](bugs/140-pending-and-send-copy.md)
- [A handler's captures were destroyed on the control thread](bugs/141-captures-on-the-control-thread.md)
- [Another thread's `fflush(NULL)` stopped the control thread](bugs/142-stdio-lock.md)
- [A cancel held up other operations](bugs/143-cancels-that-wait.md)
- [`join` hung inside `dlopen`](bugs/144-join-inside-dlopen.md)
- [A verdict waited behind a flood of `inspect` calls](bugs/145-verdicts-behind-posts.md)
- [`run --hosts` waited for ever for a host that had died](bugs/146-host-dies-under-ssh.md)
- [`replay` gave its error after 13 s](bugs/146-replay-late-exit.md)
- [Half a second of resets passed for a crash](bugs/147-refusals-from-a-firewall.md)
- [A cut just after a message lost an idle peer](bugs/148-idle-peer-lost.md)
- [The manual's peer-event handler used its node after its end](bugs/149-peer-event-recipe.md)
- [Three crashes in the collectives: a freed queue, scratch alignment and a null buffer](bugs/150-collective-crashes.md)
- [A few MiB of thread-local data overflowed the library's stacks](bugs/151-large-thread-local-data.md)
- [A program that trapped underflow got SIGFPE from the library](bugs/152-floating-point-traps.md)
- [Signals were lost while ranks were starting](bugs/153-signals-while-starting.md)
- [The Slurm recipe died of a signal, and restarted ranks after SIGTERM](bugs/154-slurm-recipe-signals.md)
- [A failed restart, hosts from a pipe, and a folder with a blank went wrong](bugs/155-launcher-edges.md)
- [Slow, stale and local names kept a job from starting](bugs/156-names.md)
- [`join` named the wrong cause or the wrong ranks](bugs/157-wrong-cause.md)
- [A late first host caused a storm of dials](bugs/158-late-host-storm.md)
- [C's options did not override the environment](bugs/159-c-options-override.md)
- [`replay` took up to 26 times `--memory`](bugs/160-block-pool-kept-its-holes.md)
- [Open offers took more memory than they were charged](bugs/160-open-offers.md)
- [One long-lived receive silenced `warn_after`](bugs/161-warn-after.md)
- [The sum of send latencies overflowed](bugs/162-latency-sum.md)
- [Each good multicast to one receiver counted as a failure](bugs/162-multicast-counts-failures.md)
- [A multicast receiver relayed up to three tiles, and a bad tile crashed](bugs/163-multicast-link-load.md)
- [A receiver with no descriptor left did not name the limit](bugs/163-no-descriptor-at-a-receiver.md)
- [`send_copy`'s limit was off at half the budget and at huge sizes](bugs/163-send-copy-limits.md)
- [C: an operation's id was written after its callback had run](bugs/164-c-id-written-late.md)
- [Once every rank had moved to another port, none could be replaced](bugs/new-all-ranks-on-other-ports.md)
- [An allreduce with a bad buffer killed the rank that combined](bugs/new-allreduce-bad-buffer.md)
- [A csh login refused arguments with `!` or a line break](bugs/new-arguments-under-csh.md)
- [Two lone programs in batch scripts collided on a port](bugs/new-batch-alone-takes-port.md)
- [A `docker0` ended joins, and kept replacements out](bugs/new-bridge-address-misleads.md)
- [After a cut, the most urgent call-backs came last](bugs/new-call-backs-out-of-order.md)
- [A cancel is slow among many distinct sets of sources (open)](bugs/new-cancel-among-many-sets.md)
- [A cancel won although a message had passed its receive](bugs/new-cancel-of-a-failing-receive.md)
- [A cancel walked a deep queue in one step](bugs/new-cancel-walks-a-deep-queue.md)
- [Two compiler flags broke programs](bugs/new-compiler-flags.md)
- [A deferred post escaped a cancel, and a wrapped one escapes its session](bugs/new-deferred-posts.md)
- [A dial ended twice](bugs/new-dial-that-ended-twice.md)
- [With the user's own `LANDFALL_JOB_ID`, one dropped ssh connection ended the job](bugs/new-dropped-connection-under-the-users-id.md)
- [`exit` from several callbacks at once crashed](bugs/new-exit-from-many-callbacks.md)
- [`exit` did not end while a peer kept sending](bugs/new-exit-under-traffic.md)
- [Assigning a `Function` one that its own captures hold used freed memory](bugs/new-function-assigned-from-its-capture.md)
- [A graph whose numbers are grouped with spaces got other edges](bugs/new-graph-grouped-inputs.md)
- [Handlers with room waited for a tick, and two outcomes were wrong](bugs/new-handlers-not-woken.md)
- [Under `--hosts --restart`, the launcher killed healthy ranks as hung](bugs/new-healthy-ranks-killed-as-hung.md)
- [A large hosts file hung a remote rank's start](bugs/new-hosts-file-cut-short.md)
- [With a hosts file and no rank, a process ran alone](bugs/new-hosts-without-rank.md)
- [An idle peer cost over a kilobyte](bugs/new-idle-memory.md)
- [On libgomp, a queued send outlives the cancel that drops the task before it (open)](bugs/new-libgomp-send-outlives-a-cancel.md)
- [`adapter.libomp` is slow on busy cores](bugs/new-libomp-test-is-slow-on-busy-cores.md)
- [On libomp, a transfer's task with a false `if` clause released its dependents at once](bugs/new-libomp-undeferred-transfer.md)
- [A long timeout slowed repair, and broke its peers' promises](bugs/new-long-timeouts-slowed-repair.md)
- [A read of thousands of small frames made one long turn](bugs/new-long-turn-of-small-frames.md)
- [Many cancels that lost stalled their receiver](bugs/new-lost-cancels-stall.md)
- [A rank that the others had lost revoked their fresh channels](bugs/new-lost-rank-revokes.md)
- [The metrics recipe replaced a good file with a cut one](bugs/new-metrics-recipe-on-a-full-disk.md)
- [A group's multicast to any rank waited for the whole job](bugs/new-multicast-to-any.md)
- [On oneTBB, callbacks nested until the stack overflowed](bugs/new-onetbb-callbacks-buried.md)
- [A oneTBB callback that cancelled its context or suspended itself broke the queue](bugs/new-onetbb-callbacks-share-state.md)
- [With `Waker::network_thread`, oneTBB inherited the state of whoever pushed](bugs/new-onetbb-direct-wake-up.md)
- [An OpenMP transfer that was never started read as delivered](bugs/new-openmp-unused-transfer.md)
- [Operation ids repeated after 2^32 posts](bugs/new-operation-ids-repeat.md)
- [Three documented ways of getting Landfall could fail](bugs/new-packaging.md)
- [`~ThreadPool` let idle workers go while a job still waited for another](bugs/new-pool-ends-early.md)
- [`Reduce::sum` on `__float128` did not link](bugs/new-quadruple-precision.md)
- [A `ready_at` was seconds too early](bugs/new-ready-at-too-early.md)
- [A record that was always damaged stayed pending while small frames passed it](bugs/new-record-always-damaged.md)
- [A remote rank in a process group of its own got no signal](bugs/new-remote-rank-in-its-own-group.md)
- [Many ranks that were replaced at once could bury each other](bugs/new-replacing-a-rack.md)
- [`replay --link` ran faster than its lower bound](bugs/new-replay-beats-its-bound.md)
- [With a hosts file, every `replay` rank took the whole host](bugs/new-replay-takes-the-whole-host.md)
- [`replay` did not compare bytes 8 to 15 of a block](bugs/new-replay-unchecked-bytes.md)
- [A remote restart waited for ranks that had finished](bugs/new-restart-after-the-others-finished.md)
- [After 64 rounds, a restart that repeated a finished one met a later round](bugs/new-restart-forgot-late-rounds.md)
- [A restart joined two processes' output into one line](bugs/new-restart-joins-two-lines.md)
- [The restart of a rank that had died in `join` met the others in another stage](bugs/new-restart-of-a-rank-that-died-in-join.md)
- [A restarted script met the other ranks in the wrong program](bugs/new-restarted-script-in-the-wrong-program.md)
- [Under `run --hosts --restart`, ranks that all failed before `join` could never start the job](bugs/new-restarts-could-not-start-the-job.md)
- [`on_room` crashed once the node had been freed](bugs/new-room-after-the-node-is-freed.md)
- [Restarts were told that the job had ended, while its other ranks waited in `join`](bugs/new-roster-died-with-its-holders.md)
- [A second job evicted the first after an exit code of 255](bugs/new-second-job-evicts-by-exit-code.md)
- [The test of the send window raced with its own set-up](bugs/new-send-window-test-raced.md)
- [A remote rank's servant killed other people's processes](bugs/new-servant-outlived-its-keeper.md)
- [A rank that missed its roster was taken into the next program's job (fixed under `run --hosts`)](bugs/new-slept-through-a-stage.md)
- [`--mtu` under 1280 never started](bugs/new-small-mtu.md)
- [StarPU transfers swapped or hung across libraries, nodes and threads](bugs/new-starpu-lanes.md)
- [A plain post overtook a StarPU transfer whose handle was busy](bugs/new-starpu-plain-post-overtakes.md)
- [A StarPU send succeeded although its receive failed](bugs/new-starpu-short-message.md)
- [`status` reported the old process of a replaced rank](bugs/new-status-of-a-replaced-process.md)
- [`status DIR` used an exported secret file](bugs/new-status-secret.md)
- [A strided or two-dimensional container was taken for contiguous elements](bugs/new-strided-buffer.md)
- [A throttle took the cancel that was meant for the program's task group](bugs/new-throttle-takes-the-cancel.md)
- [One failed tile to self failed every operation with self, and the next message slipped](bugs/new-tile-to-self-fails-others.md)
- [A peer's tiles starved behind a debt for tiles that never moved](bugs/new-tiles-starve-behind-a-debt.md)
- [A tomography job failed although its result was complete](bugs/new-tomography-late-replacement.md)
- [A replaced rank 0 put an old checkpoint over a newer one](bugs/new-tomography-stale-root.md)
- [Under `run --hosts`, a dead rank was not noticed while its ssh lived](bugs/new-unread-output-hides-a-remote-death.md)
- [Three interfaces whose plain use could give a wrong answer](bugs/unsafe-defaults.md)

## The work for 0.6

- [What a run may save over](what-a-run-may-save-over.md)
- [Rounds of verdicts](rounds-of-verdicts.md), and [only a majority](only-a-majority.md)
- [Only the program's code needs a worker](only-the-programs-code-needs-a-worker.md), and [small adapters](small-adapters.md)
- [Making CI steady, and the edit loop short](steady-ci.md)
- [Measuring a fat rank](fat-rank.md)

## The fixes of 0.5

- [One keeper](one-keeper.md) and [a job's status](job-status.md)
- [One rule for leaving](one-rule-for-leaving.md), [closures without a wait](closures-without-a-wait.md) and [StarPU's barriers](starpu-barriers.md)
- [Checks of 0.5](checks-of-0.5.md), and the [reports of each test](finds)
