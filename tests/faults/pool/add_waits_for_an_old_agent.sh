#!/usr/bin/env bash
# A host is drained and switched off, and the supervisor dies before it has seen that agent go. The next supervisor must take the
# host back when it is added, and not wait for the old agent.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
sh(f"landfall run --detach --job-dir run --hosts hosts --min-ranks 2 -- {SOLVER}; cp -a run job")
job = launch("landfall attach job")
expect_work_on(range(4))
succeed(begin("drain", [3]))
power_off(3)
signal_process(0, "supervisor", signal.SIGKILL)
expect(lambda: "has taken over" in text(), "a takeover")
switch_on(3)
succeed(begin("add", [3], "--within 20"))
expect_work_on(range(4))
finish(job)
holds("; ".join(said()))
END
