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
and none showed two histories, a lost commit or a minority that went on. A seed replays only on its own code, and half of the last eight no longer did at 6ff9185b.

| Seeds | What happened | State |
|---|---|---|
| 7005650, 7010741 | [A cut of the keeper for under 5 s failed a commit](bugs/views-keepers-hiccup-failed-a-commit.md) | Fixed |
| 7007658, 7012853, 8005249 | [No rank relayed to the keeper](bugs/keeper-relays-never-learned-its-address.md) | Fixed |
| 7013867, 9001547 | [Ranks stayed on a relay to a new keeper](bugs/ranks-stayed-on-a-relay-to-a-new-keeper.md) | Fixed |
| 7012851 | [A late founder's log was refused](bugs/late-founder-began-its-log-wrongly.md) | Fixed |
| 7001937 | [A newcomer came as a view began](bugs/views-a-newcomer-as-a-view-began.md) | Fixed |
| 7003076, 7010598, 8002508, 9003632 | [A dead newcomer kept its rank from the spares](bugs/dead-newcomer-keeps-a-rank-from-spares.md) | Open |

**8,900 more were run** after those fixes, with replacements that take the keeper's word and two more kinds of episode: 3,800 from
seed 10,000,000 and 5,100 from 11,000,000. They came before the fix that stops counting a fenced-out process. Three failed.

| Seed | What happened | State |
|---|---|---|
| 10000063 | [The operator's word was refused beside an old folder](bugs/operator-reads-an-old-folder-beside-a-standby.md) | Open |
| 10002727 | One rank of two was replaced, and then the other retired. Each change won a tie, and both old processes knew that they were out | The checker took two changes for one |
| 11004192 | A keeper that heard only its own host waited 30 s, as the manual says | The new episode's deadline was wrong |

## Planted bugs

Within 300 schedules, `be-sure-at-once` and `join-without-a-roll-call` were missed at first. Both are real bugs, and the schedules were too weak.

| Bug | Why it hid | What catches it now |
|---|---|---|
| `be-sure-at-once` | Each decision needs a majority of its own, so a keeper that is wrongly sure does harm mainly in a tie | `rival_keeper` halves the job, and starts a keeper on the other side: seed 6 |
| `join-without-a-roll-call` | Replacements came only after the old process's companions had been retired | `hasty_replacement` comes while they still talk behind a cut: seed 12 |

The second also catches a new one, `pass-on-a-stale-word`. The two episodes changed every seed's schedule, and then 300 missed
`confirm-an-unsettled-commit`. Seed 36 of `keepers_host` catches it, so the script now adds 100 of those. All 13 were caught, each in a build of its own.

Of the other patches, two no longer applied, and `confirm-on-arrival` applied in the wrong function. Those three were refitted and caught.
Nine more only had their context renewed, and were not run. All now apply with no fuzz.
