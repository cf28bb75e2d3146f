# Naming jobs in place of guessing their stage

## The problem

A launcher starts a script, the script runs several programs, and all of them inherit one folder or
id. Three known issues and one new find showed two programs becoming one job and swapping messages
with success:

- a restart skips a round of a loop, and replaces its rank in the round before;
- a rank sleeps through a stage, or tries it again, and joins the others' next;
- a second run by hand has the id of the first;
- a rank skips a program, and its next one joins the others' first.

The code guessed the stage from a checksum of the command line, the program's name, exit codes and 13
kinds of note from the launcher. No guess can work: two rounds of a loop look the same.

## The design

A job's name is its id or folder and a stage that the user gives. A name is used once. See
[joining](../docs/reference/joining.md#names).

`tests/model/names.pml` was written first. It has three ranks whose scripts run two programs, with
skips, retries, kills and two restarts.

| Case | Result |
|---|---|
| Different stages | Holds, 28,113 states |
| No stages, children refused | Holds, 3,184 states |
| One name used twice by hand | Holds, 137 states |
| Without the check of stages, the refusal of children, the marks, or the rule that only a restart replaces | Two programs mix, in each case |
| One name twice, and a rank skips the first use | They mix. No rule closes this, so the manual states it |

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the stage travels | A field of the greeting. A mismatch means "wait" | In the signature: a rank that comes early could not tell it from a wrong secret, and would give up after `peer_timeout` |
| Which process the launcher started | Its own id, in `LANDFALL_PID` or `SLURM_TASK_PID` | Its parent's id: an orphan gets the launcher as parent where that is process 1 |
| The same under `mpirun`, which gives no id | It leads its process group, and its parent is no rank | The group alone: `setsid` and `set -m` defeat it. The parent's `PMI_RANK`: Slurm may give MPICH's daemon one too |
| A cleared environment | Look for a launcher among the ancestors in `/proc` | An inherited descriptor: `sudo` closes it, and `srun` and `mpirun` give none. Failing a launch in which nobody joined: `landfall run hostname` is legitimate |
| The mark in a folder | One file, written by rank 0 before any roster goes out | One for each rank: every roster comes from rank 0 anyway |
| The mark on a host | A file directly in `TMPDIR`, named by a keyed hash | A folder for each user: another user can make it first, and all rootless containers are user 0 |
| The user's id under `run --hosts` | A random ending is added | Using it as given: a second launch's first processes are refused, but its restarts would then replace the first job's ranks |

The search of `/proc` knows launchers by name, which is a guess, but one that can only refuse. Its
first version missed Debian's `mpirun.openmpi`. MPICH was not run.

## What it costs

A wrapper that forks, such as `perf`, now needs `--stage`. Jobs that meet by hosts leave one empty file
for each rank and stage in `/tmp`. Nothing changes for messages; the greeting grows by 8 bytes.
