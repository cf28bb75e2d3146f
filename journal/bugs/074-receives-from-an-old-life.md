# A rank received from an old process after its replacement had joined

**Found by.** A model-made test of restarts and replacements on real processes, and the simulator. A model-made test of
the operator's tools found the last case.

**How it showed.** A rank on the old process's side of a partition completed hundreds of receives from it. One that was
stopped between its check of the lease and its push delivered on waking. So did one whose pause no clock showed. And when
both ranks of a job were replaced beside their live old processes, each replacement fenced only the other's old process.

**Cause.** `join` returned 4 s after the last acknowledgement, and trusted leases for the ranks that had not answered. A
rank also acknowledged before it had pushed the completions of that turn.

**Fix.** `join` accounts for every other rank, and fails at `join_timeout` if it cannot. [fencing.md](../fencing.md) has
the rule and the options. A rank pushes its completions before it answers a fence or says that it is closing.

**Test.** `Fencing.*`, `Replacements.*` and `AbsentRank.*` on real processes, and `Model.fence.*`. The simulator now runs
the library's own `RollCall`, and neither its checker nor that of `landfall chaos` excuses any such receive, except at a process
that is itself being replaced. The three `Fencing` tests and two `AbsentRank` cases were seen to fail on the old code.

Two partitions look just like crashes, and the first fix left them. In one, every rank that knows of a replacement is dead or being replaced, and
the next newcomer joins an old process. In the other, a rank's host refuses all calls, and the rank is stopped inside a completion or its clocks miss a pause.
The job folder now lists replacements and holds a lock for each process. Under `run --hosts` a restart ends its predecessor, and
believes refusals only of ranks that have finished. `JobFolders.Keep*` and `Show*` are the scenarios that failed as known issues with a folder.
`LaunchersRestart.*` and `RemoteRank.ThatOutlivesItsConnection*` are for the launcher, and `UnseenPause.*` for a pause that no clock shows.

A model-made test of that found two regressions. The list of finished ranks was taken when the restart began, so it waited for one that exited later without closing. The launcher
now tells it (`RunOnHosts.ARestartIsToldOfARankThatFinishesLater`). And when every connection failed at once, the restarts ended all survivors before they had the roster. A
predecessor is now ended when its restart has joined.

**What is left.** Both, for ranks that have a list of hosts and are not started by `landfall run`. The second also where the folder's locks do not
reach across hosts, or expire because the host is cut off from the file server too. `OldIncarnation.*` in the known issues show them, and
[fencing.md](../fencing.md#why-the-network-alone-cannot-do) proves that the network alone cannot close them.

**The scripts that found it.** Both stop with "the replacement did not join", since they need `join` to return beside a rank that is cut off or
stopped. That wait is the fix. `Fencing.FailsAcrossAPartition*` and `Fencing.WaitsForARankThatWasStopped*` set up the same faults.

**Wrong guesses.** That refusals which outlast a hiccup prove a death. A partition made with `reject` then brought the whole
bug back. That one round would do: see the options.

**What the first fix broke.** A model-made test on real processes raised a firewall in the middle of a `join`, and the hidden
rank's own earlier answer passed for a witness on its host. A witness must now answer after the refusals have lasted. A claimant that
had died long ago also stood in for its rank, so a long claim is made again.

**Cost.** A replacement cannot join while a rank is stopped, on a dead host or cut off from it, unless that rank is
replaced too. A dead rank on another host costs 5.6 s, where it cost 4 s. A replacement makes two calls to each rank, where it
made one. A `readmit` that is posted before `ready` can fail while the replacement waits.

With a folder, `join` starts a short-lived thread to take the lock, and waits up to 1 s for it. The lock keeps `token` open until `close`, so on NFS a rank
cannot remove the folder before that, and `close` needs the file server. A replacement writes one more file and lists the folder at least twice. After a host's
reboot it waits until the file server has dropped the old locks. Under `run --hosts --restart` each rank has one more sleeping shell, and a rank whose script outlives its
crashed program holds up other ranks' restarts.
