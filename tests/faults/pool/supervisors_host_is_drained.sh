#!/usr/bin/env bash
# A detached job is moved off the host of its supervisor, and then off all its first hosts, onto ones that were added. Each is switched
# off as soon as its drain returns. No step may be taken twice.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(6, listed=3)
sh(f"landfall run --detach --job-dir run --hosts hosts --restart -- {SOLVER}; cp -a run job")
job = launch("landfall attach job")
expect_work_on(range(3))
succeed(begin("add", [3]))
succeed(begin("drain", [0]))
power_off(0)
expect_work_on([1, 2, 3])
succeed(begin("add", [4, 5]))
succeed(begin("drain", [1, 2]))
power_off(1), power_off(2)
expect_work_on([3, 4, 5])
finish(job)
bug(f"the steps {repeated_steps()} were taken twice") if repeated_steps() else holds("; ".join(said()))
END
