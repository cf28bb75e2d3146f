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

**What is left.** Two partitions that cannot be told from crashes. `OldIncarnation.*` in the known issues show both.

- Every rank that knows of a replacement is dead or being replaced, and the next newcomer reaches only an old process
  that nobody could tell. Closing it takes a majority, or a wait for the old process itself. Then one survivor would no
  longer do, or no rank of a dead host could be replaced.
- A rank's host refuses all calls for over 5.6 s, and the rank is stopped inside a completion, or its clocks miss a pause.
  The same if the last holder died in the middle of its fence, and an older process runs behind that firewall. Closing it
  means that a rank which crashed alone on its host blocks every replacement until it is restarted.

**Wrong guesses.** That refusals which outlast a hiccup prove a death. A partition made with `reject` then brought the whole
bug back. That one round would do: see the options.

**What the first fix broke.** A model-made test on real processes raised a firewall in the middle of a `join`, and the hidden
rank's own earlier answer passed for a witness on its host. A witness must now answer after the refusals have lasted. A claimant that
had died long ago also stood in for its rank, so a long claim is made again.

**Cost.** A replacement cannot join while a rank is stopped, on a dead host or cut off from it, unless that rank is
replaced too. A dead rank on another host costs 5.6 s, where it cost 4 s. A replacement makes two calls to each rank, where it
made one. A `readmit` that is posted before `ready` can fail while the replacement waits.

With 16 of 512 ranks replaced after their host's death, all on 18 busy cores, a waiting replacement made 6 calls a second. The
last joined 20 s after the last had started. Before the survivors' calls to a joining rank were slowed with the job's size, none had
joined after 24 s. Each figure is of one run.
