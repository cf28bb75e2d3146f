# When an agent may found a job

**The problem.** All hosts run one command, at the first start and after a reboot. In 0.6 the first host founded a job if nobody
answered for 1.2 s, or for 5 s with `--max-ranks`. A host whose network came late so founded a second one, in 4 of 4 runs.

| Option | Outcome |
|---|---|
| Wait longer | Any length is too short for some cut |
| An option for the first start | It is sound, but each script and service needs two commands, and one that keeps the option is back at the start |
| Over half of the listed hosts say that they know no job | Chosen. It covers any one host's reboot. It does not cover a file of one host, which is now refused if the job may grow |
| That alone | Not enough. A job that has grown may outlive all listed hosts. If those share a rack whose uplink comes late, they all say so in good faith |
| A mark on the disk, in every job | A site that restarts its services with one id after a power cut would be refused, although no job can be left |
| A mark, once ranks are on a host where the job did not begin | Chosen. Only then can a majority lie outside the hosts that a second job needs |

The mark lies beside the secret. `TMPDIR` is often emptied at boot, and a service may have neither a home nor a working folder that
it can write. The secret must be there after a reboot anyway.

The founder does not ask thousands of hosts. They call the supervisor's port already, so it listens there and reads their hellos.

**What remains.** All hosts on which the job began are lost, come back without marks, reach each other, and cannot reach the rest.
Each of them then has the same command, disk and messages as at the first start. So no rule can refuse that and allow the start. Only
the operator's word could, and the manual asks for it in the form of a new id.
