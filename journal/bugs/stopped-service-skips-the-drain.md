# Under systemd or `timeout`, a host's notice did not drain it

**Found** by a model-made test of what real hosts do.

**How it showed.** An agent's unit was stopped, as at any shutdown. Its rank died at once, and 97 finished steps were undone. So they
were when an agent ran under `timeout`.

**Cause.** systemd signals every process of a unit, and a drain worked only if the agent alone had the signal. `timeout` passes one
signal on twice, and the agent took that for a second order.

**Fix.** Two SIGTERMs within a second are one. A rank that can be drained, and that SIGTERM would kill, handles it: if its agent shows
within half a second that it has a notice too, the rank leaves the signal to the agent, and otherwise it dies of it. An agent that has
a notice lets a program outlive a script that the signal has killed.

| Weighed and dropped | Why |
|---|---|
| `KillMode=mixed` in the manual | It is no default, and a login's scope has no unit file |
| Start ranks with SIGTERM blocked or ignored | The agent could then not pass it on |
| Take any SIGTERM to a rank for its host's notice | `kill` of one rank would drain the host |
| Move ranks to a cgroup of their own | It needs privileges, and a shutdown signals that too |

**Test.** `pool/stopped_service_undoes_work`.

**Cost.** Such a rank dies half a second later of a SIGTERM that only it gets, and a system call of the program may see `EINTR`. A
program with its own handler is not helped.
