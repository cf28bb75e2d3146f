# The status comes from the log and from proven endings

**The problem.** Model-made tests got status 0 for unfinished work in seven ways, and a failure for finished work in two. Each time
the launcher had believed an exit code of 0, or had read something into a silence. Nothing here was a question of speed, so the options
were weighed by what they get wrong.

## A program behind a wrapper

| Option | Result |
|---|---|
| No final commit, no 0 | It fails jobs that end without `finish`, which the manual allows, and says nothing of jobs without views |
| A program that has closed its node has succeeded | Unwinding closes the node, so a caught exception and `return 1` would give 0. So would a crash while results are written after `close` |
| Ask the kernel through a pidfd | Only Linux 6.15 tells a grandchild's status, and only if the parent opened it in time. A short program's status would be a matter of chance |
| Define `_exit` in the library | It replaces a libc function in the whole program, and fails under `dlopen` |
| **Only an `exit` with 0 counts as success** | Chosen. `_exit(0)` behind a wrapper fails, with a message that says why |

Without a wrapper the parent has the true status, so nothing changes there. A missing note proves nothing, as in a container that
lacks the file.

A script's earlier programs are judged only at its end, by the log. A status other than 0 is let pass there unless the stage had
views, since scripts use statuses as answers.

## A rank that obliges a signal

Treating its 0 as a failure at once was the first idea. But if all ranks have agreed to stop, the restart finds nobody, spends the
budget, and the job gives 1 in place of 143. So the remedy waits until a view without the rank shows that the others go on.

That an agent has had SIGTERM does not prove that its ranks have, since it holds the signal back during a drain. The witness, which
Slurm's agents had already, tells the two apart.

## A wrapper that was cut off

| Option | Result |
|---|---|
| Fail the job | Any command but a plain ssh is a wrapper, `sshpass` too. One reset, or a drain of the supervisor's host, would fail a week's job after its checkpoint is gone |
| Ignore it, as before | Status 0 without the results |
| **Run it again at the end, with an agent that exits at once** | Chosen. A wrapper already runs again for a restart and for `attach` |

The second run cannot fetch what went with the first, such as a container. A wrapper that makes one must fail if it finds no results.
