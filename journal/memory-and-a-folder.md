# Checkpoints in memory and in a folder together

## The problem

A checkpoint was in memory or in a folder, and never in both. In memory, the loss of both holders of one part sent the job back to
its beginning, which 27 random hosts of 512 do half the time. In a folder, every save waited for the file server: a model-made
estimate gave such a job 16% of useful time on 4,096 machines.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does the folder get? | Only a checkpoint that is committed in memory | Writing both at once. A writer that wakes late could then publish a step that never counted |
| Does a recovery from memory look at the folder? | No. Each commit names the run's standing there | A look in each view. A hung file server would then stop the recoveries that do not need it |
| Who decides when to write? | An interval, and the option `to_folder` of one save | That option alone. Each program would need a clock on which its members agree |
| How do the writers agree? | By a small tree of plain messages | A second set of collectives. Those hold up drains, and fail an `exit(0)`. They also end the view when a member leaves, while others may be in a last barrier |
| Memory is lost, and the folder has nothing yet | `bad_checkpoint`, with `may_start_again` | `fresh`, which must mean that nothing was saved. Or a first save that waits for the folder, which stalls a large job for minutes |
| Damage is found by a view's second `restore` | The view ends, and the next falls back | Falling back at once. A program that restores in several calls would mix two steps |
| Another run has taken the folder | Later saves wait for the folder, and so get its error | A warning. The run would compute for a week, and then fail in `finish` |

The first version let a save `to_folder` return as soon as its own writer had ended. A member that then exits fails the last
message of another's writer, so the members now meet once more. That was found by reading, before any test.

## The leader's work for each part

The leader opened each file to check it, and deleted each file of the last checkpoint. Now a member's partner checks its files,
and all share the deleting. The leader alone still lists the draft once, which shows a host that writes to a folder of its own.
A ring of checks would miss two such hosts that share one. With 100 parts on 4 ranks, a save and `finish` make 175 operations on
parts' files on each member, and 177 on the leader. No real file server has been timed.

## Racks

A named rack counts as one host, so the census and the choice of partners needed no new rule. That is not done if one rack has
over two thirds of the members, since the few others would run out of memory. A process that leaves knows only hosts, so its
copies may share a rack until the next `restore`.

## The recovery loop

Every copy of it differed. The manual's counted setbacks over the job's whole life, so the eleventh hiccup of a file server in a
week would have ended the job. `run_in_views` counts from the last commit. `View::on_end` first used a subscription's end, as
programs did, but that needs a worker, and so cannot cut short the tasks that hold them all.
