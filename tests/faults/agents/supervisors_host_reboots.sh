#!/usr/bin/env bash
# A detached job needs all its four ranks. The supervisor's host reboots in 2 s, and work must resume within 20 s. The next supervisor
# used to wait 34 s for that host's last agent. CONTROL: another host reboots.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
sh(f"landfall run --detach --job-dir job --hosts hosts --restart --min-ranks 4 -- {SOLVER}")
job = launch("landfall attach job")
expect_work_on(range(4))
host, began = int(CONTROL), time.monotonic()
power_off(host)
time.sleep(2)
switch_on(host)
expect(lambda: f"{host}.1@" in text() and working_ranks() == 4, "work with that rank", 20 - (time.monotonic() - began))
took = time.monotonic() - began
finish(job)
holds(f"work resumed after {took:.0f} s")
END
