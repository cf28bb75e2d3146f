# Simulating whole jobs

The control plane is to be rebuilt: one lasting connection to the keeper, agents, and a keeper's takeover. The first
simulator runs only the keeper's decisions. `join`, `RpcLoop`, hotlines, lifelines, `KeeperLine` and the thread
`lf-views` used sockets and clocks directly, so fixes there got their first test on real processes.

## The seam

| Option | Verdict |
|---|---|
| A `Host` class, passed to or looked up by the real code | Not built. It was the plan. But that code reads the clock on about 150 lines of 30 files, and also waits on mutexes, futures and condition variables. `lf-views` needs a whole `Core`, and so `src/net` too |
| Fibers | Not built. The library has about 20 thread-local variables, and compares thread handles |
| The linker's `--wrap` for the C library's calls, with real threads that take turns | Chosen. `src` is unchanged, so real hosts pay nothing, and what is simulated is what ships |

So the host interface is the list of `HOST_CALL`s. The price is that no compiler enforces it. A test that replays a
seed notices anything that leaks in from the real host, and `missing_calls.cpp` stops a run at calls that would wait.
A few names are libstdc++'s own, and two macros rely on how Linux passes arguments.

A crashed process's threads simply never get another turn. So each schedule runs in a forked child, which also gives it
fresh globals. The simulated processes share the library's globals, such as the pool of operations. That is why exit
handlers and aborts are left out.

The keeper infers a death from how a connection ends. So `SimulatedSockets` ends connections in six ways, on the model
and on the real kernel, and compares all that the caller sees.

## Results

The first 4,000 schedules held 33 hours of virtual time, 13,000 views and 390,000 commits, and 6 failed. One core of a
crowded host ran about 4 a second, which is 130 times real time. In 2% a storm left no member, so only safety was
checked. The suite `jobs` takes 5 core-seconds, and passes under both sanitizers.

The rules were wrong three times, and the library twice:
[a late commit](bugs/rounding-cleared-the-suspicion-of-a-dead-rank.md) and
[needless retirements](bugs/ranks-went-back-to-a-keeper-that-woke.md). No schedule has shown two histories, a lost
commit or a minority that went on.

| Wrong guess | What was true |
|---|---|
| Any barrier ends 10 s after a fault | Not if the fault hit only the keeper, and a live member waits for that |
| A job is at rest once it works | A `landfall retire` from the storm was still on its way |
| A job with a running member of the newest view can go on | Not if the user has had it replaced, by a process that then could not join |
| One source of chance is enough | One more reading of the clock changed all later faults. The schedule now has its own |
| The order of turns is the same in every run | `std::atomic` shares futexes by address, so needless wake-ups vary. They now change nothing, and the digest is of the writes |

After both fixes, 3,698 of 3,700 fresh schedules passed, in under 6 minutes on four cores. The other two are open. Neither
gave a wrong answer, their causes are not traced, and they have no test yet. The seeds are for the commit 8632da17.

| Seed | What happened | A guess |
|---|---|---|
| 395704069 | Three ranks of four crashed 2.7 s after a new keeper had started. It retired only one, and the survivor had no view 12 s later | The other two had no lifeline to that keeper yet |
| 395707899 | A paused keeper woke 3.5 s after its successor had started, and a commit took 10.46 s | A rank went back to the old one, and looks for another only after 6 s |

## Planted bugs

| Bug | First seed and rule |
|---|---|
| A new keeper is sure at once | 211, `error_deadline`. No rule of safety caught it first |
| A commit succeeds before it is settled | 136, `commit_is_kept` |
| An open commit is called refused | 4, `commit_is_kept` |
| The keeper counts no majority | 4, `only_a_majority` |
| Ranks hold no lease | 4, `only_a_majority` |
| A replacement makes no roll call | 4, `one_holder` |
| Lifelines are not marked | 13, `resumes_in_time` |
| Reports take no relay | 25, `hiccup_costs_time` |
| Requests wait for the keeper for ever | 4, `views_go_on` |
| A reset counts as a crash | Missed in 300, since the firewall left idle connections alone. It now resets them in half of its episodes: 70, `only_a_majority` |

## Not done

- The 100,000 schedules that the redesign asks for. They would take about 5 hours of one core.
- Agents need `fork`, `exec` and `waitpid` as host calls, and per-process exit handlers. `Scheduler::start_thread` and
  `Process` are the places for those.
- Each host's own disk. A job folder is the real host's, so it cannot be slow, full or cut off.
- The launcher's keeper, jobs with no keeper or no views, stages, aborts and checkpoints.
- Large jobs. A host's address has room for 254, each rank takes about nine real threads, and `Epoll` scans all that it
  watches. Switching threads is about 40% of the time.
- The older schedules of views still have their own copy of the loop of `lf-views`. They have up to 20 ranks and are
  far quicker, so they stay for now.
