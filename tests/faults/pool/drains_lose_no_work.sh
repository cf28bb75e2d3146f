#!/usr/bin/env bash
# Hosts are drained one by one and together, onto spares and without, and are switched off at once. No step may be taken twice.
# A drain that has no room, or names a stranger, is refused and changes nothing.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(7, listed=7)
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 2 --min-ranks 4 -- {SOLVER}")
expect_work_on(range(5))
fail(begin("drain", [20]), "is not among the job's hosts")
fail(begin("drain", [0, 1, 2, 3]), "would have nowhere to go")
succeed(begin("drain", [0], "--within 20s"))
power_off(0)
expect_work_on([1, 2, 3, 4, 5])
for command in [begin("drain", [host]) for host in (1, 3)]:
    succeed(command)
power_off(1), power_off(3)
expect_work_on([2, 4, 5, 6])
succeed(begin("drain", [3]))
fail(begin("drain", [2]), "the 4 ranks of --min-ranks")
switch_on(1)
succeed(begin("add", [1]))
expect_work_on([1, 2, 4, 5, 6])
finish(job)
bug(f"the steps {repeated_steps()} were taken twice") if repeated_steps() else holds("; ".join(said()))
END
