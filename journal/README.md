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
- [Windows of records: bursts, long records and capped flows](windows-of-records.md)
- [Windows on paths with jitter](windows-on-paths-with-jitter.md)
- [Cheap hops, and the waits that are left](cheap-hops.md)
- [A chain of records beside tiles and long tasks](chains-beside-tiles.md)
- [Refusal instead of credit](refusal-instead-of-credit.md)
- [Bounded turns, replies and waits in messaging](bounded-turns.md)
- [Remembering revoked channels](revocations.md)
- [Faces of short runs](short-runs.md)
- [Fine tasks: what a sleeping design pays](fine-tasks.md)
- [Who reads and writes a block](who-reads-and-writes.md)
- [Reading a block straight into its buffer](blocks-in-place.md)
- [Sends that miss the express lane, and other waits for a core](sends-that-miss-the-lane.md)
- [Urgent records, and fair service](urgent-records.md), and [urgent channels](urgent.md)
- [A send's failure that nobody hears](unheard-failures.md)

## Tiles

- [Grants, and letting TCP keep the queue short](grants-and-the-wire-limit.md)
- [Pushing a block's head](pushing-heads.md)
- [Pushing a block whole or not at all](whole-heads.md)
- [A hub whose link is full](a-hub-whose-link-is-full.md)
- [Spreading the window](spreading-the-window.md)
- [The window across machines](window-across-machines.md)
- [Who sends the chunks](who-sends-the-chunks.md)
- [Copying tiles](copying-tiles.md)
- [The new window and heads on eight machines](eight-machines.md)
- [Tiles beside busy workers, other streams and pauses](busy-cores-and-shared-links.md)
- [Records under tiles](records-under-tiles.md)
- [The movers' lock](movers-lock.md)
- [What tiles cost a busy rank](what-tiles-cost-a-busy-rank.md)
- [A fast rank among slow peers](a-fast-rank-among-slow-peers.md)
- [A sender with many receivers](a-sender-with-many-receivers.md)
- [What is left in `bulk`, `tiles` and `shallow-port`](what-is-left-for-tiles.md)
- [Lending a tile's pages](lent-pages.md)
- [Where graphs wait for tiles](walking-the-paths-of-tiles.md)
- [Giving an urgent block the link](order-on-the-link.md)
- [Tiles and blocks on a fat rank](tiles-on-a-fat-rank.md)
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
- [Saving only what has changed](saving-what-has-changed.md)
- [Checkpoints in memory and in a folder together](memory-and-a-folder.md)
- [Hosts that leave and come at a checkpoint](a-pool-that-changes.md)
- [Telling a slow host from a busy one](slow-hosts.md)
- [What a change of the pool costs a large job](changes-of-a-large-job.md)
- [One run saves in a folder](one-run-in-a-folder.md)
- [Thousands of ranks on one host](thousands-of-ranks.md)
- [A week in an hour, and a fault at peak traffic](a-week-in-an-hour.md)
- [A cheap rank: state on first use](a-cheap-rank.md)

## Interfaces and tools

- [Handing completions to other people's schedulers](adapters.md)
- [Detached tasks in a team of one](openmp-team-of-one.md)
- [The C interface](c-interface.md)
- [Multicast and the other collectives](multicast.md)
- [Joining: short calls over a tree, and addresses by evidence](joining.md)
- [Starting ranks, and leaving nothing behind](launcher.md)
- [One agent for each host](agents.md)
- [One agent on each host](one-agent-on-each-host.md)
- [Takeover among agents](takeover-among-agents.md)
- [The graph runner](graph-runner.md)
- [What the tools share, and what stays apart](shared-logic.md)
- [OpenMP as a plain ready queue](openmp-ready-queue.md)
- [The oneTBB adapter on oneTBB's public interface](onetbb-public-interface.md)
- [A backlog for every queue](backlog-of-each-queue.md)
- [Bounding the early messages of StarPU-MPI programs](starpu-mpi.md)
- [StarPU's idle workers give way](starpu-idle-workers.md)
- [Sums: a butterfly for large arrays, and a tree for small ones](sums.md)
- [What sums, gets and multicasts waited for](waits-of-sums-and-gets.md)
- [Watching a job](watching-a-job.md)

## Checking

- [Simulation](simulation.md)
- [Model-checking the failure detector](model-checking.md)
- [Checking the promises on real processes](chaos.md)
- [Model-made audits of the promises](audit.md)
- [A model-made review from a newcomer's side](review.md)
- [Measuring the library's memory under load](measuring-the-librarys-memory.md)
- [The failures in large simulated schedules](large-schedules.md), and [in seventeen old seeds](failing-seeds.md)
- [The checks of 0.4](checks-of-0.4.md)
- [The promises, checked on 0.4](promises-checked-on-0.4.md) and [on 0.6](promises-checked-on-0.6.md)
- [Old programs, old files and bad input, before 0.4](compatibility-of-0.4.md), and [before 0.6](compatibility-of-0.6.md)
- [Halving the manual](the-manual.md)

## Measuring

- [Measuring as the user runs](measuring-as-the-user-runs.md)
- [Comparing with Open MPI, UCX and ZeroMQ](comparison.md)
- [Where a graph's time over the bound goes](time-over-the-bound.md)
- [Trade-offs, built both ways](trade-offs.md)
- [The performance of 0.1.0](performance-of-0.1.0.md)
- [The performance of 0.2](performance-of-0.2.md)
- [The performance of 1e30fed, shortly before 0.4](performance-of-1e30fed.md)
- [Every case of the benchmarks](all-figures.md)
- [Figures from before 0.6](figures-before-0.6.md)
- [The gate](the-gate.md)
- [The main job beside the peers](the-main-job-beside-the-peers.md)
- [What the hub of the main job paid for each turn](the-hubs-turns.md)
- [The main job's other targets: urgent records, shipped queues and `malloc`](the-main-jobs-other-targets.md)
- [Where a solver's step waits](where-a-solver-waits.md)
- [A solver's bursts](solvers-bursts.md)
- [The control thread's share of a core, and what else the graphs waited for](the-control-threads-share.md)
- [The main job on 512 machines](on-512-machines.md)
- [Where the time goes](where-the-time-goes.md)
- [What faults cost on separate machines](faults-on-machines.md)
- [Takeovers, drains, shards and urgent channels on separate machines](a-changing-pool-on-machines.md)

## Fixing

- [Collectives on a scheduler that is late, or reorders](collectives-and-schedulers.md)
- [When a replacement's `join` may return](fencing.md)
- [Margins of the tests that rest on a measured value](margins-of-tests.md)
- [Standing in front of an OpenMP runtime](openmp-entry-points.md)
- [Fault scripts whose outcome changed](scripts-that-changed.md)
- [The checks after the last fixes](last-checks.md)
- [Attempts to get a wrong answer from 0.6](checks-of-0.6.md)
- [Checks of urgent channels, shards and peers on first use](checks-of-the-message-path.md)
- [Hangs that are left in the adapters](hangs-left-in-the-adapters.md)
- [The leads on checkpoints and the store](leads-of-checkpoints-and-the-store.md)
- [What the fixes cost](cost-of-the-fixes.md)
- [What the fixes of 0.5 cost](cost-of-0.5.md)

## Bugs

[The index of bugs](bugs/README.md) has an entry for each. After you add one, run `scripts/index-bugs`.

## The fixes after 0.6

- [The output outlives the checkpoint](output-outlives-the-checkpoint.md), [the status](the-status.md), and [traps that stay](traps-that-stay.md)
- [A resume is the same run](a-resume-is-the-same-run.md), [the last copies](the-last-copies.md), and [a late rank asks for a save](a-late-rank-asks-for-a-save.md)
- [Only proof ends an agent](only-proof-ends-an-agent.md), [founding a job](founding-a-job.md), and [the launcher in the simulator](the-launcher-in-the-simulator.md)
- [Their checks, open finds and leads](checks-of-the-first-bug-fixes.md), and [their cost](cost-of-the-first-bug-fixes.md)
- [Where the time goes, after 0.6](where-the-time-goes-after-0.6.md), [grouping by senders](grouping-by-senders.md), and [tiles between machines](tiles-between-machines.md)
- [Checks of the speed work](checks-of-the-speed-work.md)
- [What a record and a call had lost](what-a-record-and-a-call-had-lost.md)

## The work for 0.6

- [What a run may save over](what-a-run-may-save-over.md)
- [Rounds of verdicts](rounds-of-verdicts.md), and [only a majority](only-a-majority.md)
- [Only the program's code needs a worker](only-the-programs-code-needs-a-worker.md), and [small adapters](small-adapters.md)
- [Making CI steady, and the edit loop short](steady-ci.md)
- [Measuring a fat rank](fat-rank.md), [shards](shards.md), and [shards near the roofline](shards-near-the-roofline.md)
- [The rate of records, and what a recall costs](rate-and-recalls.md)
- [Ready queues for many cores](ready-queues.md)
- [What the fixes of 0.6 cost](cost-of-0.6-fixes.md)
- [Simulating whole jobs](simulating-whole-jobs.md)
- [Losing each kind of host, and a sweep of whole jobs](each-kind-of-host.md)
- [One line to the keeper](one-line-to-the-keeper.md), [replacements by the keeper's word](replacements-by-the-keepers-word.md), and [takeover by a majority](takeover-by-a-majority.md)
- [The main job on 64 hosts, through a kill, a pause and a partition](main-job-through-faults.md)

## The fixes of 0.5

- [One keeper](one-keeper.md) and [a job's status](job-status.md)
- [One rule for leaving](one-rule-for-leaving.md), [closures without a wait](closures-without-a-wait.md) and [StarPU's barriers](starpu-barriers.md)
- [Checks of 0.5](checks-of-0.5.md), and the [reports of each test](finds)
