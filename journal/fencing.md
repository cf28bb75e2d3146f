# When a replacement's `join` may return

## The problem

`join` gave up on silent ranks after 4 s, and left them to their leases. A lease cannot cover a rank that still hears
the old process, one that is stopped between its check and its push, or one whose clocks miss a pause.
[The design](../docs/internals/log.md#fences-and-the-roll-call) has the rule that took its place, as [the log](one-log.md) has since changed it. `tests/model/fence.pml` checked it
before it was code.

## Options

| Option | Outcome |
|---|---|
| Wait for silent ranks only if the old process may be alive | Covers the partition alone. The last holder may also have died in mid-join, with an older one alive |
| Wait for every rank, and fence at once | Safe. But a `join` that then fails has evicted a healthy process, and has left the survivors' `readmit` waiting for two minutes (`FENCE_AT_ONCE`). The simulator also showed a third rank's send waiting on it for too long |
| First ask everybody, then fence | Ranks of a dead host wait for each other's old processes for ever (`NO_CLAIMS`) |
| The same, and survivors pass on who is waiting | **Chosen** |
| Leave the old process out of it | With no survivor in common, two replacements miss each other (`CLAIMANT_UNTOLD`, `OLD_IS_HIDDEN`) |
| Tell the old process first | When all ranks are replaced at once, no running rank is left to accept anybody. Reasoned, not run |
| Believe lasting refusals | A firewall sends them too (`ANY_REFUSAL`). They count only with a witness on that host, or where the lease must have run out |
| Believe no refusal from another host | Needs no lease. But a rank that crashed alone on its host would block every replacement |
| Accept an acknowledgement by relay | Not built. A replacement that cannot reach a rank could not work with it either |

Leases stay, since the rule for refusals stands on them.

## Evidence that a partition cannot fake

Two cases were left in which the network alone cannot tell a partition from a crash. The job folder and the launcher can.
`FOLDER` in the model checked the first two rules before they were code.

| Option | Outcome |
|---|---|
| A replacement enters the folder once its fence is accepted, and reads the folder before `join` returns | **Chosen.** Of any two, one sees the other. Reading first does not do (`READ_FIRST`). Entering before the fence would let a process that cannot finish evict the holder |
| Each process locks a byte of a file in the folder, and refusals do not count while that is held | **Chosen.** It only ever adds a wait for a process that lives. A free lock proves nothing, since locks may be local to a host |
| The launcher writes a note for each rank that has ended, and only that counts | Not built for the folder. It covers no job that is started by hand, and nobody is left to write it when a task's shell dies too |
| Under `run --hosts`, refusals count only for ranks that have exited with 0 | **Chosen.** The launcher restarts every other rank that ends |
| Under `run --hosts`, a restart's keeper ends the rank's earlier process | **Chosen.** It is on the same host, so no old process is left to hide. It does so as the restart joins, since until then that may be the last survivor |
| The launcher tells a restart each rank's newest generation | Not built. It hears of a `join` only afterwards, so two restarts can still miss each other |
| Believe an orderly end of a rank's connections | Not built. The ranks that saw it may be dead, and a proxy sends one too |

## Why the network alone cannot do

This is for ranks that have a list of hosts, and no folder or launcher of ours. Each pair of executions gives the processes
that must decide the same messages at the same times.

**The split.** A job has ranks A and B, whose first processes are A0 and B0.

1. A0's host dies. A1 starts elsewhere, reaches B0, and must join.
2. B0's host dies. B1 starts elsewhere, reaches A0, and must join.
3. Nobody dies. A partition puts A1 with B0, and B1 with A0.

A1 and B0 see 3 as 1, and B1 and A0 see it as 2. So both join in 3, and B1 receives from A0. No wait helps, since the partition can
outlast it, and a dead host is silent for good. A majority does not help either: 3 may also come in turn, with A1 joining through
all the other ranks, which then die. Those that replace them see A0 as the only survivor. So one must refuse either to move a rank off a dead
host, or to rebuild a job from a minority. In a job of two, the second means no replacement at all. The release documents both uses, and each takes one ordinary
fault. The split takes the loss of every rank that knew, and a job folder gives safety with neither refusal.

**The firewall.** Rank C is alone on its host, and the dead A0 is being replaced.

1. C has crashed and nobody restarts it. Its kernel refuses every call.
2. C is stopped between its check and its push, and a firewall refuses every call.

C does nothing in either, and the packets are the same. If A1 joins in 1, it joins in 2, and C's push comes later. C cannot take the push back: a stop can come
after any check. So the only way out is never to join beside a rank that crashed on another host. That would end jobs after two common crashes,
to keep back a message that had wholly arrived before the firewall came. It is the rule where somebody is known to restart C.

**Old processes among themselves.** Two ranks are on one host, and both are replaced elsewhere.

1. The host has died.
2. The host is cut off, and the two go on trading.
3. Every other host has died, and the two go on trading.

The replacements, the folder and the launcher see 2 as 1, so both join. The old processes see 2 as 3, in which ranks that can reach each other must go on. So
one old process can receive from another after both `join`s have returned. Neither holds a rank by then, and nothing that either sends reaches one
that does. The promise therefore says what it means by a rank, and cannot do without.

## Many at once

See [the bug](bugs/new-replacing-a-rack.md).
