# Hosts that leave and come at a checkpoint

## The problem

A model of a week put most of a spot job's lost time down to hosts that are never replaced, and to notices that it could
not use. A program that saved and exited on notice lost no work, but the job stalled for 8.4 s for each GiB of the
handover, and the spare stayed idle. `landfall retire` used the spare, but lost the work since the last save. A job could not
grow, and a lost host never came back.

## What was chosen

A plan in the log, a notice to the program, and a change right at the commit that answers it. The design is in
[docs/internals/drains.md](../docs/internals/drains.md). These options were weighed on paper, and only the chosen ones built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who ends a leaver | It ends its own sessions once its dismissal is settled, and tells the keeper | The keeper retires it at the commit. That is a retirement without a witness, so the successors of two leavers would wait for their leases, up to 7.7 s, and it takes a majority |
| Which commit applies the plan | One that names the ranks that it does without | Any commit: a program that keeps its own copies may have them on the leaver. A number for the plan: a new keeper may reuse the number of an entry that was never settled |
| When | The commit is repeated once the save is over | At the first commit. That would cut short a save `to_folder`, and the deleting of the last checkpoint |
| What the save gives | `revoked`, always | Success. A program would then begin a step that is lost, and members could differ on whether the view goes on |
| The successor | Starts first, and waits in `join` | Joining first under a spare rank. Programs would see ranks that come and go for no reason of theirs |
| The supervisor | Compares what is wanted with the log at each look | A sequence of steps for each drain, which every takeover and overlap would have to resume |
| SIGTERM | Drains only if a rank has used checkpoints or asked for a notice | Any job in views. That was built first, and three tests showed a program that could never answer waiting 25 s for its signal |

The leaver's handover stays. Release 0.5 promises that any number of processes may exit at once, and a drain needs a
launcher and a program that saves.

## The stall

`bench/drain/run`: 4 hosts and a spare in namespaces, links of 10 Gbit/s, 1 GiB a rank in plain buffers, and a program that
stands still from its notice until it has its state again. The limit is 0.86 s, for one state over one link. These are single
runs on 20 cores of a machine that others kept busy, so a usual save took up to twice its quiet time, and more.

| Changed between saves | Usual save | The drain's save | New view | Restore | Stall | Beyond a usual save |
|---|---|---|---|---|---|---|
| A tenth, with no copies ahead | 0.28 | 1.52 | 0.02 | 1.09 | 2.64 | 2.36 |
| A tenth | 0.44, 0.41, 0.51, 0.25 | 0.60, 0.59, 0.61, 0.47 | 0.02 | 0.97 to 1.09 | 1.62, 1.58, 1.72, 1.47 | 1.18 to 1.22 |
| All | 3.54, 3.01, 2.83, 1.63 | 3.04, 2.97, 3.08, 2.46 | 0.02 to 0.03 | 0.96 to 1.16 | 4.21, 3.94, 4.21, 3.58 | 0.67, 0.93, 1.38, 1.95 |

The target is 1.5 s, against the 8.4 s that followed a save. What follows the save now takes 1.0 to 1.2 s. With the save, a lasting
state is at the target only in the quietest run. One that changes wholly misses it: the leaver sends its state twice, which alone
takes 1.7 s.

- **Starting the successor first** leaves 0.02 s between the save and the next view.
- **Two copies on hosts that stay** halve the restore, which used to bring the newcomer its partner's copy too, in 1.9 s.
- **Copies ahead of the notice** take 1 s off the stall of a lasting state. Two hosts that have never held these parts would
  otherwise get all of them while the job stands still. If most bytes change anyway, they are not made.

Not built: giving the successor its state while it waits. That would take about 0.8 s more off a lasting state's stall. It has
no session then, so it needs a transport of its own, and the handover's calls take 8.4 s for each GiB.

## The campaign

`tests/runner/run faults pool/campaign` is 16 hosts and 4 spares through six drains, three kills, a cut, a slowed host and the
loss of the keeper's host. Both runs were on four cores, and gave the right digest. Other work shared those cores, so the
ratios are rough. The limit is 1.3.

| Seed | Calm | Stormy | Ratio |
|---|---|---|---|
| 1, with a shorter graph | 347 s | 395 s | 1.14 |
| 2, with another test on its cores for three minutes of the storm | 525 s | 659 s | 1.25 |

`landfall replay` does not stand still for a save. So it repeats the tasks that ran beyond the cut, as after any recovery, though
never a whole interval's.

## Wrong guesses

- That a vacant rank could be listed on any host for `landfall status`. It took a running rank's port from the list, and 10,000
  of them used up the host's range. They now have a name of their own.
- That a host which a new supervisor recalls is heard. It was powered off.
- [That a drain ends when its host has no rank](bugs/notice-spends-all-restarts.md).
