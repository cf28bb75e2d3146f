# Starting ranks, and leaving nothing behind

`run`, `replay`, `bench`, `chaos` and the process tests all start ranks through `launch::LocalJob`.
The times here are from a 32-core virtual machine that other builds were using too.

## Cleaning up after a killed launcher

A launcher that gets SIGKILL runs no destructor.

| Option | Outcome |
|---|---|
| `PR_SET_PDEATHSIG` | Not built. It fires when the parent *thread* ends, misses a rank's children and removes no folder |
| A PID namespace | Not built. It is airtight, but plain `run` would then need user namespaces, which some sites forbid |
| A guardian process that reads process groups from a socket, and kills them when it ends | Chosen |

With `posix_spawn`, the parent could register a group only after the child had started, and a
launcher that is starting 1,000 ranks spends most of its time in that gap. So the child is made with
`vfork` and registers itself. A group is killed before its leader is reaped, so its number cannot
have been reused.

## Labelling 1,000 ranks' output under a low descriptor limit

Two pipes a rank are 2,000 descriptors, and jobs must run under a hard limit of 256. Three ways were
set aside on paper: one shared socket with `SO_PASSCRED` (a rank's `>/dev/stderr` fails on a socket),
files watched with inotify (no back-pressure, and `>/dev/stderr` truncates them), and a filter
process for each stream (three times the processes).

The limit applies to a descriptor table, and a thread can have its own. Ranks write to named pipes,
which relay threads open in private tables. The test starts 1,000 ranks under a limit of 64.

The guess was that this would be the slow path, for low limits only. It was the faster one, since
each `vfork` copies the main table and each `exec` closes it again. `landfall run -n 1000 -- true`,
five alternating runs each at a load average near 40:

| Pipes | Seconds, median (range) |
|---|---|
| All 2,000 in the main table | 2.05 (2.00 to 2.39) |
| 512 in each private table | 0.84 (0.74 to 0.90) |
| 128 in each private table | 0.90 (0.67 to 0.94) |

So private tables are used above 256 ranks whatever the limit. The cost: ThreadSanitizer tracks
descriptors by number alone, so that test is skipped under it.

## The star

Linux keeps 1,024 learned neighbours for all namespaces together, which 33 fully connected ranks
exceed, and raising that takes root. Permanent entries do not count, so each rank gets one for every
other. That is quadratic: a whole run of `true` took 0.09 s with 8 ranks, 0.39 s with 64, 1.9 s with
256 and 5.2 s with 512 (one run each).

The same entries cut links. A sender that is given its own MAC address for a peer has its frames
dropped by the bridge. A firewall rule on output would have failed the sender's call instead, which
a real cut never does.

## Surprises

- CLI11 splits an argument such as `[a,b]` in two and drops `[]`, even after `--`. Turning that off
  also stops it from taking a list. `run` lets it count the program's words, then takes them from
  `argv`.
- The first version exited with 0 when its output went to a full disk. Every command now checks.
- Slurm could not resolve `127.0.0.1` in a namespace with only that address, because it asks with
  `AI_ADDRCONFIG`. A second loopback address cures it.
