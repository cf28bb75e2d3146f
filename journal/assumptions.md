# What the code assumes of other software

A model read the code at commit e1c5389 against the sources named here, and ran what reading could not
settle. Each mismatch that is marked **fixed** has the test named beside it.

## Linux

Sources: man-pages 6.03, and `ip-sysctl.rst` of Linux 6.12.

| Assumption | Source | Outcome |
|---|---|---|
| A pipe holds 64 KiB | pipe(7) | **Fixed.** It holds 16 pages, or what the writer asks for. With 1 MiB, the launcher printed 39,322 of a rank's 200,000 lines. `PrintsAllThatALargePipeHolds` |
| Anybody may choose Reno | tcp(7), `tcp_allowed_congestion_control` | Holds by default. The call's failure is ignored, which costs only speed |
| `TCP_NOTSENT_LOWAT` bounds both `sendmsg` and `EPOLLOUT` | `tcp_notsent_lowat` | Holds |
| `SO_RCVLOWAT` delays `EPOLLIN` | socket(7) | Holds. That it also enlarges the buffer is not documented |
| `TCP_WINDOW_CLAMP` bounds the advertised window | tcp(7) | Holds |
| A call takes 1,024 `iovec`s, fewer than a message's pieces | readv(2) | Holds: the list is cut there |
| `MSG_NOSIGNAL` prevents `SIGPIPE` | send(2) | Holds |
| A huge backlog is lowered to `somaxconn` | listen(2) | Holds |
| An accepted socket does not inherit `O_NONBLOCK` | accept(2) | Holds: `accept4` sets it |
| `accept` fails only for lack of resources | accept(2) | It may also pass on the new socket's network error. Those errors are passed over |
| A failed `connect` shows up without `SO_ERROR` | connect(2) | Only `SO_ERROR` is documented. The handshake reads or writes first and takes that call's error, and a dial has a timeout |
| Closing a descriptor may leave it in epoll | epoll(7) | Holds: sockets are removed first |
| `epoll_ctl` does not fail | epoll_ctl(2) | **Fixed,** without a test. `ENOSPC` at `max_user_watches` ended the process, and now shuts down only that connection |
| A timer set to zero is disarmed | timerfd_create(2) | Holds: deadlines are absolute, and never zero |
| A wildcard IPv6 listener takes IPv4 | ipv6(7) | Holds: `IPV6_V6ONLY` is cleared |
| `SCHED_IDLE` cannot be left without privilege | sched(7) | Holds unless `RLIMIT_NICE` allows it |
| `cpu_set_t` holds every core | sched_setaffinity(2) | **Open** on a host with over 1,024 possible cores: pinning and `landfall replay` fail with an error |
| `link` says who made a job file, also on NFS | link(2) | Its result may be wrong there, but `EEXIST` is accepted and all ranks read the file back |

## Slurm and Open MPI

Sources: srun(1), sbatch(1), slurm.conf(5) and the heterogeneous job guide of Slurm 22.05.8, and runs
under `scripts/with-slurm`.

| Assumption | Outcome |
|---|---|
| A step gets the batch script's variables | **Fixed.** It inherits `--export=NONE`, and found neither `bash` nor the job folder. `a_job_that_exports_nothing_still_meets` |
| `--cpus-per-task=1` changes nothing | **Fixed.** It implies `--exact`: a rank got 1 CPU of an exclusive node's 4. `ranks_get_the_cores_of_an_exclusive_node` |
| Signals reach only the program | **Fixed.** They killed the restarting shell around it, which Slurm took for the task's end. `a_rank_outlives_a_signal_that_it_handles` |
| Consecutive ranks share a node | **Fixed** for the cyclic and plane distributions; `arbitrary` is refused. `SlurmsRanksFollowItsDistribution` |
| A batch script that sets a job folder is a rank | **Fixed.** Its program waited for ranks that nobody starts. `ABatchScriptIsNoRank` |
| A job folder has one job | **Fixed.** A second job in it replaced the first one's ranks. `RefusesARankOfAnotherJob` |
| `mpirun` gives no job id | **Fixed.** Under Open MPI 4.1.4, `PMIX_NAMESPACE` was the same on all ranks and new for each job. `TwoJobsOfMpirunHaveDifferentIds` |
| Task counts look like `2(x3),1`, in the order of the nodes | Holds |
| `--kill-on-bad-exit=0` and `--wait=0` override the site | Holds |
| The shell of an interactive step is a job of one | Holds: `SLURM_STEP_NUM_TASKS` is 1 there, though `SLURM_NTASKS` is not |
| All parts of a heterogeneous job have one `SLURM_JOB_ID` | So the guide says. Not run |
| With `--no-kill`, a step outlives a node | Not run. srun(1) says that an MPI step will likely fail anyway |

## oneTBB

Sources: the headers and user guide of 2021.8, and Intel's reference pages for `task_arena` and
`async_node`.

| Assumption | Outcome |
|---|---|
| `enqueue` takes a `task_handle`, from a thread outside the arena | Holds |
| Such a task runs although nobody waits | It did on one core, in an arena of one slot, and under `max_allowed_parallelism` 1. It does not in an arena of two slots with both reserved, which Landfall's manual rules out |
| An isolated context escapes the user's cancelling | Holds |

## OpenMP

Sources: `omp_fulfill_event` in the 5.1 specification, and `libgomp/task.c`.
[adapters.md](adapters.md) has the mechanism.

| Assumption | Outcome |
|---|---|
| An event is fulfilled once | **Fixed.** A `Transfer` used a second time fulfilled its old event, and libgomp ended the process. `OneTransferServesEveryStepOfALoop` |
| The throttle keeps the team under libgomp's limit | **Fixed** for teams of two or more. With other tasks filling the team, none of 20 consumers had its block. `TasksThatTheThrottleDoesNotCount` |
| The same, in a team of one | **Fixed.** libgomp had freed the event that was fulfilled later. See [openmp-team-of-one.md](openmp-team-of-one.md) |

## StarPU

Sources: `starpu_data.h`, `starpu_data_interfaces.h` and `starpu_helper.h` of 1.3.10, and an older
`user_interactions.c`.

| Assumption | Outcome |
|---|---|
| Acquisitions run in the order of their calls | **Fixed.** That holds only for one handle, so two on one tag swapped blocks. `HandlesThatShareATag` |
| `starpu_data_acquire_cb` does not block, and keeps implicit dependencies | Holds, unless the program turns those off |
| A handle may be released after its callback has returned | The header asks the callback to release it. The source only counts references, and the tests rely on that |
| A matrix's lines are `ld` elements apart | Holds |
