# The main job on 64 hosts, through a kill, a pause and a partition

The question was whether `landfall replay` still gives the right digest now that [only a majority goes on](only-a-majority.md),
above all when a cut leaves the keeper with the smaller side. The trial is model-made.

## Method

`sites/main_job_under_the_launcher` and `sites/main_job_under_a_keeper` replay a seismic graph of 400,000 tasks on 64 hosts in
network namespaces. The launcher reaches them through real sshds. Checkpoints are in memory only, so that a needless retirement
shows as lost work. Each fault comes after a confirmed save:

1. Rank 5 is killed.
2. Rank 0 is stopped until the job has gone on without it, and then wakes.
3. The keeper and hosts 0 to 23 are cut off from the other 40.

No view may begin during the cut, no other rank may be lost, and each view must start from the last confirmed save or a later one.

## Result

One run of each, on five cores of a busy machine. Times run from the fault to the next view's first task.

| Keeper | Kill | Pause | Cut | Its length | Checkpoints lost | Digest |
|---|---|---|---|---|---|---|
| `landfall run --hosts` | 2 s | 10 s | 25 s | 20 s | None | `7381aae552a49215`, as on one rank |
| `landfall keeper` | 1 s | 10 s | 47 s | 45 s | None | The same |

The launcher's cut is shorter because it gives up on a host after 30 s. `sites/launcher_on_the_small_side` has the lasting cut.

Later, two more runs under the keeper and one under the launcher gave the same. Two others under the launcher, which
shared their cores with a second such job, reached no verdict: the report appeared before the view that was to follow a fault. Their
logs were not kept, so the cause is not known. The script may have seen a save only as the job ended.

These cuts healed for all hosts at once, and so missed [a bug](bugs/healing-cut-retires-the-slower.md) that seven hosts showed.
