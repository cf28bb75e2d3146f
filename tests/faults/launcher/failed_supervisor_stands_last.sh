#!/usr/bin/env bash
# A model-made test. A detached job loses its supervisor's host. The next in line has no TMPDIR, so no supervisor starts there. Work
# must still resume within 20 s. CONTROL: it keeps its TMPDIR.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
sh(f"landfall run --detach --job-dir job --hosts hosts --min-ranks 2 -- {SOLVER}")
job = launch("landfall attach job")
expect_work_on(range(5))
if not CONTROL:
    sh("mv tmp4 elsewhere; touch tmp4")
power_off(0)
lost_at = time.monotonic()
expect(lambda: working_ranks() in (3, 4), "work within 20 s", seconds=20)
holds(f"work resumed after {time.monotonic() - lost_at:.1f} s")
END
