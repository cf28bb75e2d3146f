#!/usr/bin/env bash
# Two machines have a second address each, and the launcher runs on a third that has one too. A drain that gives 0 must have freed
# the machine under all its names, and a second name must not be added. CONTROL=1 gives those names to machines of their own.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(8 if CONTROL else 5, listed=5)
for second, host in [] if CONTROL else [(5, 1), (6, 2), (7, 0)]:
    sh(f"ip -n h{host} addr add {address(second)}/24 dev eth0")
    configure_ssh(f"Host {address(second)}", f"HostName {address(host)}")
Path("hosts").write_text("".join(f"{address(host)}\n" for host in (0, 1, 2, 3, 5, 4)))
job = launch(f"ip netns exec h0 landfall run --job-dir job --hosts hosts --spare-hosts 2 --min-ranks 2 -- {SOLVER}")
expect_work_on(range(4))
succeed(begin("drain", [1]))
if solvers(1):
    bug(f"the drain gave 0, and a rank runs on that machine: {said()}")
expect_work_on([0, 2, 3, 5 if CONTROL else 4])
for second in (6, 7):
    succeed(begin("add", [second])) if CONTROL else fail(begin("add", [second]), "the same machine")
if not CONTROL:
    fail(begin("drain", [7]), "on which its launcher runs")
finish(job)
holds("; ".join(said()))
END
