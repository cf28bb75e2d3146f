#!/usr/bin/env bash
# A model-made test. Agents by hand. The job grows beyond the two hosts of its file, and outlives them. They come back without their
# marks, as on new disks, and reach only each other. They must not begin a second history. CONTROL: they reach all.
# Known issue: have founded a second job
# Heavy: it takes two losses in turn
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=2)
sh("umask 077; head -c 32 /dev/urandom | base64 >secret")
os.environ.update(LANDFALL_SECRET_FILE=f"{folder}/secret", LANDFALL_JOB_ID="run-1")


def start_agent(host: int) -> Process:
    options = f"--hosts hosts --host {address(host)} --min-ranks 1 --max-ranks 5"
    return launch(f"ip netns exec h{host} env TMPDIR={folder}/tmp{host} landfall agent {options} -- {SOLVER}")


agents = [start_agent(host) for host in range(5)]
expect_work_on(range(5), 60)
for host in (0, 1):
    power_off(host)
    expect_work_on(range(host + 1, 5), 60)
first_views = text().count("view 1 members")
sh("rm -f secret.job-*")
sh(f"ip link add rack up type bridge; for v in v0 v1; do ip link set $v master {'br0' if CONTROL else 'rack'}; done")
agents[:2] = start_agent(0), start_agent(1)
time.sleep(8)
if text().count("view 1 members") > first_views:
    bug("the listed hosts have founded a second job")
holds("the job has one history")
END
