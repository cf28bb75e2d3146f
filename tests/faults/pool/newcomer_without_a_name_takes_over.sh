#!/usr/bin/env bash
# A model-made test. Agents by hand. Two hosts join a job of three under names that no other host can resolve. Then the first host is
# lost, and work must resume within 20 s.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=3)
sh("umask 077; head -c 32 /dev/urandom | base64 >secret")
os.environ.update(LANDFALL_SECRET_FILE=f"{folder}/secret", LANDFALL_JOB_ID="run-1")
Path("named").write_text('hostname "$1"; shift; exec "$@"\n')
for host in range(5):
    agent = f"landfall agent --hosts hosts --min-ranks 2 --max-ranks 5 -- {SOLVER}"
    launch(f"ip netns exec h{host} unshare --uts sh named nameless{host} env TMPDIR={folder}/tmp{host} {agent}")
expect_work_on(range(5), 60)
power_off(0)
lost_at = time.monotonic()
expect_work_on(range(1, 5), 20)
holds(f"work resumed after {time.monotonic() - lost_at:.1f} s")
END
