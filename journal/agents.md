# One agent for each host

## The problem

`landfall run --hosts` had one ssh for each rank. With OpenSSH's defaults, 5 of 32 ranks on one host were turned away, since sshd drops some callers once ten wait to log in.
Hosts need not have the `landfall` command, and a user's `--remote-start` was documented to run once for each rank.

## What was built

An agent runs the very line that ssh did, and carries its streams and exit code. The shell script that looks after a rank, and all supervision, stayed as they were.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What shares a connection? | `landfall agent` | OpenSSH's `ControlMaster`. sshd allows ten sessions on a connection, and it makes no tree |
| A host without the command? | An ssh for each rank, as before | Sending the program along. It needs its libraries, and a folder that allows programs |
| How is a tree made? | The ssh to a host is one more command that its parent's agent runs, so connections nest | Routing in the agents, which would be a second mechanism |
| Is the tree the default? | No. A lost host would take all below it along, with their copies of a checkpoint | Agents that call the launcher back and then outlive their parents. Commands would leave ssh's protection, and hosts would need a way to the launcher |
| Are agents the default? | If the command is `ssh` | For any command. One may make a container for each rank |
| Is status gathered up the agents? | No | Jobs under Slurm have none, and `status` needs each rank's whole report, so a tree would carry the same bytes by a second way |

## Figures

Hosts in namespaces, each with OpenSSH's server, on 4 cores of a busy machine, once each.

| Run | Without agents | With them |
|---|---|---|
| `echo` as 32 ranks on one host | 27 ran, in 6.5 s | All ran, in 1.8 s, on one connection |
| `survivor` on 5 hosts with `--fan-out 2`, one of them without the command | | The right sum. That host got an ssh for each rank |
| The same hosts with no tree, one a spare, and one cut off | | Both ranks moved, and the sum was the same |

With agents forced on, 42 of the 43 older tests of `--hosts` pass. The other waits for sixteen connections.

A wrong guess: the first agent handled orders after it had moved the streams. So input that came in the same read as its command was dropped, and the rank waited for its secret for ever.
