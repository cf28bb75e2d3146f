# Making CI steady, and the edit loop short

**Problem.** Three of five runs of CI failed, each through one test that failed by chance. A run has about 13,000
executions, so mending tests one by one cannot end that. Of the 14 failures traced in `bugs/ci-*`, six came from
cores shared with other tests, six from an assumed order, one from a reused process id, and one from a real bug.

All figures here are model-made. Unless one says otherwise, it was measured once, on four cores of a host whose load
was 60 to 180, so the times are upper bounds. A failure in 13,000 cannot be counted in a few runs. So this says what
each remedy rules out and what it costs, and not how much rarer failures have become.

## What each remedy gained

| Remedy | Gain | Cost |
|---|---|---|
| A known issue that does not show is a notice | About 80 tests can no longer fail CI by passing | A fixed bug keeps its mark until someone reads the notice |
| Cores of its own for each test | Another test can no longer take its CPU. The host still can: 18% was stolen at one look | See the sums below |
| A network, process ids and `/dev/shm` of its own | No reused id, no taken port, no process left behind. All 3,419 release tests that were tried passed in them | About 40 ms for a test. `Quota` had named its control group by process id |
| `--shake` | An assumed order shows before CI meets it | The delays can also hide a race: see below |
| Keeping a failure's output and scratch folder | Two earlier failures could not be traced for lack of them | None |
| Remembering clang-tidy's passes | Three sources took 0.6 CPU-seconds, not 10.2. A fault put into a header was still reported | One more run of the preprocessor before a check, and one after |
| Precompiled headers for `src` and the tools | Seven sources of `src` compiled in 31 CPU-seconds, not 41 | 9 s before a cold build can start, and three of GCC's warnings about strings, which then give false alarms |
| One ccache for all checkouts, and for the projects that `install` and `abi` build | Not measured | A debugger may name another checkout's folder |
| `scripts/check` | After a comment was added to a source of the store, one of its tests and a fault script, it took 52 s. ccache could answer for those objects, so a real edit takes longer | It does not build the other suites |

## How many cores

| At 0.5 | Tests | Their seconds, crowded | CPU-seconds |
|---|---|---|---|
| Release tests that keep time, without the serial ones | 3,419 | 6,800 | 1,000 |
| The serial ones | 25 | 78 | |
| The simulator's | About 270 | 210 | 170 |
| The models | About 85 | 660 | 630 |
| Fault scripts that are not `Busy` | 548 | 6,900 | At least 1,300 |

32 cores have 54,000 core-seconds in 28 minutes. Three builds and the scripts sleep for about 27,000 s, so two cores
for every test would take all of that, with nothing left for building or linting. One core for all would be
cheap, but takes the parallelism from the short tests, where it finds races. So only the long sleepers get one.
They are known from a table of measured use, which also lets the longest start first. By that table the tests and
scripts need 43,000 core-seconds. Less crowded, the same tests took 0.6 to 0.8 of the table's time.

To see that one core is enough, the 571 release tests that get one were run five to a core, and so were 415 scripts.
None failed for it. The 2,853 that get two were run four to a pair, with the same result.

## Wrong guesses, and what was rejected

- **Fewer cores change only the timing.** They also change what is tested. A node starts as many progress threads as
  it has cores, from two to five, so nearly every test would have run with one mover, and passed. The harness now
  asks for the threads that the tests had before. Tests that skip a check below two or three cores get four.
  That was not yet all: see [the independent check](#an-independent-check).
- **Random delays always widen a race.** `OneProgram.AStrangerDeepInTheTreeEndsEveryJoin` asked for a job's status
  before its ranks had made the folder. On very crowded cores it failed 300 of 300 runs, and with `--shake` only 84,
  since the test's own thread was delayed too. Those 84 did show a second order, in which the folder was still empty.
  So run a new test both ways.
- **CTest's resource groups** can hand out cores. But one pool for three builds, the scripts and the other steps
  would need a made-up project above them all, and a wrapper to apply the cores. CTest now only lists the tests.
- **Running builds and clang-tidy at idle priority** beside the timed tests would use the time that those sleep. But
  some tests have idle-priority threads of their own, and all share the caches and the disk.
- **`wait4` reports a script's CPU time.** It misses the processes that die with their namespace. The first table
  took the scripts' figures from a control group. `--record` does not, so it may put a script too low.
- **Killing the runner ends the fault scripts.** Each one's `timeout` lived on. They now run inside `isolate` too.

## An independent check

A model-made check, by a reviewer who had written none of the above. It ran no whole `.ci/run`, and no fresh machine.

**Nothing is left out.** The runner lists the same 3,966, 3,815 and 3,685 tests as CTest does in the three builds.
The linters get the same files as by the rules of 0.5, and each old step has its place. Every package that had been
added to the host is in `scripts/install-packages`. The runner retries nothing. As in 0.5, `compare` in the StarPU-MPI
scripts tries its reference run, which has no Landfall in it, three times.

**Planted failures.** In a small project with a copy of the runner, these all failed the run: an assertion, a crash,
a hang, an exit with 0 half-way, a leak, an overflow, a race, a failing or hanging fault script, a known issue's script
with another symptom, a failing or missing step, a suite that is not built or crashes as it is listed, and SIGINT,
SIGTERM or SIGKILL to the runner. After a remembered pass, clang-tidy noticed a changed header, a removed `NOLINT`
and new settings. On two cores, `scripts/check` caught a break in the store's cache in 87 s.

| Found | Mended by |
|---|---|
| Programs that a test starts had one mover in place of four | `LANDFALL_PROGRESS_THREADS=5`. The 3,227 release tests that were then run, crowded, all passed |
| oneTBB, OpenMP, `replay`, the examples and the benchmarks size their workers by the cores. `tomography` ran one thread in place of four | Four cores for them, and so for 125 more scripts. By the table that costs 90 s on 32 cores |
| As in 0.5, a fault script that ended with 0 before any verdict held | It is now broken |
| A test that printed a skip and then exited half-way was skipped | It now fails |
| `scripts/check` ran nothing for a changed program of a fault script, and failed for a folder without tests | It runs the scripts around the program, and passes such a folder |

**What still differs from 0.5.**
- A test that fills in its own `Options` and joins without `Nodes` or `Scenario` has two progress threads, not five.
  So has one in `tests/cluster` or `tests/known_issues` that starts other programs. One with "core" in its name has four.
- The few `replay` tests that name no number of workers start fewer.
- A test with `PASS_REGULAR_EXPRESSION` passes if it prints its text and then dies of a signal. CTest fails it. Each such
  test is a shell script or a compiler today.
- Tests no longer load each other. The tests about load that were read make their own, and the known issues that
  need userfaultfd, FUSE or a control group still show.
- On two cores `scripts/test` needs at least 85 minutes by the table, and 18 with `--crowded`.

**Holes that remain.** A suite that lists no test and exits with 0 goes unnoticed, as under CTest. So does an exit
half-way, if a child process has just printed a whole run of its own. Killing the runner leaves the children of a
step in `.ci/steps` running, since those have no namespace.

## The first whole run

On 32 cores, with other work on some of them, the builds took about 270 s and the pool at least 2,182 s. None of the 13,092 jobs
was seen to fail through a shared core of the run itself. Five tests failed for reasons other than timing, one in all three builds.
A sixth, `SchedulesOfViews` under TSan, reached its limit of 600 s, as simulated tests beside
it got as little as a quarter of their core. It and two others that came near the limit are now split, with the same seeds.

| Step | Core-seconds |
|---|---|
| TSan's tests, ASan's, the release build's | 16,800, 13,500 and 8,000 |
| The fault scripts | 12,600 |
| clang-tidy, with nothing remembered | 11,700 |
| `abi` and `install`, with nothing in ccache | 3,200 and 1,500 |
| The rest | 700 |

Without the last two large rows the pool would take about 1,650 s. So the aim of 28 minutes is at best just met, and an
edit of a widely included header costs six minutes of clang-tidy again. Entering all of this run in the table of sizes
would save only 800 core-seconds. Half of the scripts' time is the four cores of those that run a task runtime.
