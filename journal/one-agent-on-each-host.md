# One agent on each host

A model-made design and review. It replaces the design in [agents.md](agents.md).

## The problem

Under `run --hosts`, a shell program of 110 lines, held in C++ strings, stood between ssh and each rank. It had one
way back: marked lines in the rank's own output. Everything else followed from that. A report could wait behind output
that nobody read, so the launcher made further ssh connections to ask. A pulse could too, so it made probes, and had a
class of rules for how their answers counted. It found stopped ranks by running `landfall status` on the whole job,
which takes 164 s at 16,384 ranks. A lost host took the hosts below it in the tree along, so a job with recovery got no
tree. And with no ssh there was no recovery at all.

Under Slurm, 165 lines of Bash and 380 of C++ inferred the same facts from the names of files in the job folder. Six
known issues came from that, such as a finished job that failed because its folder had been restored.

## What was chosen

An agent is each rank's parent, and has one link to a supervisor beside the keeper.
[The design](../docs/internals/agents.md) has the rules. These options were weighed, on paper unless a number is given.

| Question | Options | Choice |
|---|---|---|
| What carries the link? | Only ssh's streams; only TCP; either | Either. Only ssh cannot outlive a parent in a tree. Only TCP is less code, but ends jobs whose hosts cannot call the launcher, which 0.5 ran, and sends all output in clear |
| Who decides on a restart? | Each agent; the supervisor | The supervisor. The choice between a restart, a spare and going on needs the log and the whole job's budget, and the death must be in the log before the replacement asks |
| Where do agents call? | The keeper's port; the next | The next. A keeper with a job folder has no secret until the first rank has run, and stalls with that folder's server |
| Where does output go if the user starts the agents? | Each agent's own streams; the first host | The first host. It needs no second way of printing, and the rule for final commits holds as it is |
| How is a hung rank found? | The agent calls its ranks; it reads `/proc` | `/proc`. A call that fails says nothing that the keeper does not know. A rank that hangs without a signal, as in a frozen cgroup, is now replaced only in a job with views |
| How many agents under Slurm? | One for each node; one for each task | Each task. Slurm then still binds cores, labels output and delivers signals, and `srun`'s options mean what they did |
| What is a spare under Slurm? | A process that waits in `join`, as before; an idle agent | An idle agent, as a spare host is. A waiting process picks its own rank, so its parent would have to infer whose ending it reports. The price is a cold start, and that a script of stages must be fit for restarts |
| Who starts the agents of a detached job? | The user's host, which then leaves; the first host | The first host, which simply runs the launcher. It needs ssh keys of its own. But nobody else could start a spare host later, or a host that has come back |
| How does a job resume once no rank is left? | As a new launch; as a new stage | A stage. Agents, moves and the keeper stay, and the rule that a restart which begins a later stage has made up for its failure gives the status |

## What it changed

On four hosts with a real sshd, in the fault scripts, once each:

| Fault | Before | Now |
|---|---|---|
| A firewall forgets one ssh connection, and a rank there exits | Seen after about 30 s, as code 255 | Seen after 2 s, with its own code |
| The same during an outage of 16 s | The host's ranks fail after up to 150 s | No rank fails |
| A host reboots, and the user starts its agent again | Not possible | It has its rank back |

With all hosts as loopback addresses on four cores, a stand-in for ssh and the default tree, once each: 512 agents had
started their ranks after 3.3 s, and 2,048 after 12.4 s. The idle launcher then took 2% and 6% of a core, and 10 and
16 MB. Nothing was measured on real hosts.

`tools/launch` did not shrink: it has about 6,800 lines, against 6,533 in 0.5. It gained starting by hand, detaching and
resuming, and the recipe lost 150 lines.

## Wrong guesses

- A rank could simply lead its own session. But `setsid ./solver` then forks and exits with 0, and the job would
  succeed with no work done. So a first child makes the session, and starts the rank as its sibling.
- The launcher could send the setup at once. With `ssh -tt`, the terminal echoes it, secret and all. So the agent
  speaks first, after it has made the terminal raw.
- A login's banner could be printed like any other line. It then stood among the job's results.
- The launcher's rules would do for Slurm as they were. But `landfall keeper` let a stage start without a restart that
  was overdue, and a launcher did not, so `slurm/restart_misses_two_stages` hung. Now both do.
