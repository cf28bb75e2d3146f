# `landfall retire` destroyed a checkpoint in memory

**How it showed.** In a model-made trial, `retire --ranks 1,3` exited with 0 on two healthy ranks of four. They had both
copies of a part, so the next `restore` failed.

**Cause.** The command knew nothing of checkpoints.

**Fix.** It asks the ranks who has each part of the checkpoint that the log names, and refuses unless one that stays does.
The check and the entry are tied by the log's index, so two commands at once, or a save in between, cannot get round it.
Silent ranks may only be paused, so taking their last copies needs `--dead`. A rank that answers disproves that word.

**Test.** `leads/retire_takes_the_last_copies`, `leads/retire_takes_the_last_copies_from_the_paused` and
`leads/retires_race_for_the_last_copies` all fail on 0.5. `leads/retire_refuses_needlessly` guards the other side.

**Not taken.**

- Working out the holders from the view. That is wrong after a departure, and between a retirement and the next `restore`.
- Having the ranks hand their copies over. A process cannot stop leaving, and the keeper may still refuse the entry. It
  belongs in a command that drains a host.

**What is left.** A rank that closes between the check and the entry was [a bug of its own](leaver-hands-its-copies-to-the-retired.md).
A job that commits its own copies with `View::commit` is not protected, since only it knows where they are.
