# Losing each kind of host, and a sweep of whole jobs

These are the last checks of the control plane for 0.6. All are model-made, and ran on four cores that other work shared.

## The main job

Each ran once, and gave the digest of a run on one rank.

| `pool/each_kind_of_host_is_lost`: 10 hosts and 3 spares, with a real sshd | Work resumed after |
|---|---|
| The launcher's host, or an idle spare | No view ended |
| A host through which others were started | 8.3 s |
| A plain host, and the next in line to be keeper | 10.2 and 10.3 s |
| The keeper's host | 9.8 s |
| The next keeper's, with one more | 11.2 s |

`slurm/each_kind_of_node_is_lost` lost an idle spare's node, a rank's, and another's with no spare left, and went on. The loss of
the batch script's node ended all ranks, and a second job resumed from the folder. I had expected Slurm to end the first job, but
22.05 kept its other nodes until `scancel`, and `sbatch --wait` then gave 0. That is a known issue now.

With `--restart` alone, the view after a takeover waited 10 s for a restart on the lost host, and work resumed after 19.1 s. A keeper
that has taken over now waits 7 s, which gave 16.1 s in three runs.

## The sweep

The aim was 100,000 fresh schedules of `simulate-plane`. **26,600 were run,** in 40 minutes: 14,800 from seed 7,000,000, 7,400 from
8,000,000 after the first fix below, and 4,400 from 9,000,000 after the second. All came before any change to the roll call. 13 failed,
and none showed two histories, a lost commit or a minority that went on. The open ones replay at 6ff9185b, and are not traced.

| Seeds | What happened | State |
|---|---|---|
| 7005650, 7010741 | [A cut of the keeper for under 5 s failed a commit](bugs/views-keepers-hiccup-failed-a-commit.md) | Fixed |
| 7007658, 7012853, 8005249 | [No rank relayed to the keeper](bugs/keeper-relays-never-learned-its-address.md) | Fixed |
| 7003076, 7010598, 8002508, 9003632 | A new process was killed inside `join`, with no launcher to see it, and a spare never got its rank. The log probably still named it | Open |
| 7013867, 9001547 | Most ranks crashed seconds after a change of keeper or of a rank, and the rest had no view in 12 s | Open |
| 7001937, 7012851 | A rank was restarted as the job began. Then no view took it in, or the keeper refused another rank's log | Open |

## Planted bugs

Two patches no longer fitted the code, and were mended. Within 300 schedules, 10 of the 12 were caught. **`be-sure-at-once` and
`join-without-a-roll-call` were missed,** so `tests/sim/planted/run` fails for them. Whether other rules now cover for those two, or
the schedules are too weak, is not known.
