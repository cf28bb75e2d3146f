# Two tests failed once each for lack of CPU

**Found** with 14 tests on four busy cores. Both were traced there beside 20 spinning processes. Neither test was changed.

| Test | Cause |
|---|---|
| `keeper/long_log_is_never_relearned` missed the limit of its set-up | Its 3,000 commits cost 16 ranks and the keeper 28 to 30 s of CPU, and have 45 s. They took 18 s without the spinners and 64 s with them. The keeper then learned the log in under a second either way |
| `Chaos.DeadLinksFailNothing` had no violation, but one unjudged wait, with a worker 11 s late | The seed has rank 2 post a flood of about 3,500 receives in one pass. No pass took over 0.12 s without the spinners, and that one took 3 and 5 s with them. The worker was runnable: in its worst seconds it ran for 3 to 5% of the time, waited for a core for 95%, and was pre-empted about 400 times |

**Wrong guess.** That the late worker was filling a large tile. The whole pass posted 0.3 MB.

**Not explained.** That worker got well under its fair share, which is about a sixth of a core.
