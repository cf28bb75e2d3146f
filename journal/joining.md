# Joining: short calls over a tree, and addresses by evidence

## The problem

A thousand ranks start in any order, and each must learn one working address for every other. Bug
reports against other messaging layers show how this goes wrong: traffic sent to `docker0`, a host
name that resolves to loopback, a root that runs out of descriptors, a port scan that hangs the
start-up. A rank may also crash and be restarted at any point, rank 0 included.

## Gathering

| Option | Verdict |
|---|---|
| Every rank reads every rank's file | Not built. A million reads at 1,000 ranks, and no help without a shared file system |
| A tree of connections, held until the roster comes down | Not built. To name exactly who is missing, orphans must report over a missing parent's head, and then the root may have to hold a connection for nearly every rank |
| A tree of short calls | Chosen |

A child reports its subtree in one call, and the parent calls back with the roster. The report is
repeated each second, and the answer to it is either who has been seen so far or, from a running node,
the roster. So the call back is only an accelerator, a crash anywhere loses nothing that is not sent
again, and a replacement discovers that it is one by the same path. One class, `RpcLoop`, places
these calls, the fences and the status queries.

Fan-out was measured with 1,000 processes forked from one, from the first fork to the last exit, with
a job folder on loopback and 256 descriptors each. The 32-core machine had other work (load 10 to 17).

| Fan-out | 2 | 4 | 16 | 64 | 1,000 (flat) | 16, hosts file |
|---|---|---|---|---|---|---|
| Median of 5, s | 0.37 | 0.39 | 0.43 | 0.49 | 0.52 | 0.32 |
| Best, s | 0.32 | 0.33 | 0.28 | 0.25 | 0.41 | 0.27 |

Only the flat tree stands out from the noise. 16 was kept for reasons that one host cannot show: each
level costs round trips, and each child costs its parent a copy of the roster (40 bytes a rank).

### What failed

One of those 30 runs never finished. Repeating the start in a fresh network namespace made the 23rd
run fail, and the next five: 56,000 closed connections were in TIME_WAIT, the kernel had no ephemeral port
left for `bind`, and the other ranks waited for those that had failed. Short calls had been assumed to
be free. Now the side that reads last closes with a reset, which loses nothing because the other has
no more to send or read. After the same 30 starts, 12 connections were in TIME_WAIT and none had
failed. Other programs can fill the range too, so a listener also falls back to ports below it.

## Choosing the address

Rules by interface name (skip `docker*`, `virbr*`) are never complete, and the default route is often
the management network. So names count for nothing. A rank dials all of its parent's addresses, 200 ms
apart, and the two ends of the connection that passes the handshake are addresses that work.

That alone is wrong for a rank on its parent's host, where every address works, the bridge's too. So
only a connection between hosts counts, and the root gives each remaining rank the address that was
proven on its host. The tree is connected, so every host has one. A host is identified by its set of
addresses, which also tells network namespaces apart. What this does not prove is that the address
reaches every rank; that would take the mesh that the design avoids.

## Replacements

A generation is the roster's plus one, so no clock or disk is involved. Two replacements of different
ranks find each other through the survivors: whichever fences second at one of them is told of the
first. Two of the same rank outbid each other after a random pause.

Silent ranks set the time that fencing takes. In a job of 1,000 local processes with 256 descriptors
each, on a heavily loaded machine, one run each, a replacement of rank 0 joined in 0.6 s. With 250
ranks stopped it took 9.1 s when calls had a third of the descriptors, and 6.1 s with half, which is
the share now. A shorter timeout would be quicker, but would skip ranks that are only slow. `landfall
status` took 0.3 to 0.9 s on that job, 2.1 s with one rank stopped and 4.2 s with 250.

With a hosts file, a new job's rank could meet the closing end of the last job and take itself for a
replacement. If no rank accepts its fence and none is silent, it now starts over.

That does not help while the last job still runs, so greetings are also signed over a job id. Mixing the
id into the key itself would have shut out `landfall status`, which runs where Slurm's variables are not
set; so the id is a second input, which observers' calls leave out. Slurm's job and step are used only
when `srun` started the rank, since under `mpirun` the first node's ranks are in no step and the others
in their daemons'.

## Hosts files

The first parser ignored whatever stood above a header line, as a title. A test showed that this
dropped real hosts from two files joined into one, which renumbers every rank. A line there that could
be a host is now an error. Trying spreadsheet variants showed `#N/A` in the port column passing for a
comment, and the fuzzer found that a host named `host` could not be read back from a table. Both are
refused now.

## Two processes of one generation

A replacement fenced at one rank and was killed. That rank was paused while the next one joined, so the next took
the same generation. The rank woke, took the healthy process for a stale one, and told it to exit (chaos seed 21002).

| Option | Outcome |
|---|---|
| Break ties by the processes' random ids | The dead one wins half of the time |
| The newcomer bids again, with a higher generation | So would a stale process that wakes |
| Probe the known process before answering | Safest, but a dark host takes 6 s to tell, and a lost peer is not dialled at all today |
| **A process that is known only by its fence, or by hearsay, yields to one that has joined** | Kept. It happens at most once for a generation, so two live rivals cannot take turns |
