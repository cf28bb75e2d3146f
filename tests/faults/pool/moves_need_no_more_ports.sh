#!/usr/bin/env bash
# Each host has one slot, and LANDFALL_PORTS has one port. Two hosts are drained in turn, and added again. The job must work on
# after each drain, and commands must find its ranks. CONTROL=1 gives 100 ports.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
os.environ["LANDFALL_PORTS"] = "7000-7099" if CONTROL else "7000-7000"
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 --restart -- {SOLVER}")
expect_work_on([0, 1, 2])
for host, other in [(2, 3), (3, 2), (2, 3)]:
    succeed(begin("drain", [host], "--within 30"))
    expect_work_on([0, 1, other])
    succeed(begin("status", []))
    succeed(begin("add", [host]))
finish(job)
holds("; ".join(said()))
END
