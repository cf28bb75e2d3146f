#!/usr/bin/env bash
# A detached job has only --restart, and loses the keeper's host for good. The next view waits for a restart that cannot come, and
# must still begin within 20 s.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
sh(f"landfall run --detach --job-dir job --hosts hosts --restart --max-restarts 100 -- {SOLVER}")
job = launch("landfall attach job")
expect_work_on(range(4))
power_off(0)
lost_at = time.monotonic()
expect(lambda: working_ranks() == 3, "work within 20 s", seconds=20)
holds(f"work resumed after {time.monotonic() - lost_at:.1f} s")
END
