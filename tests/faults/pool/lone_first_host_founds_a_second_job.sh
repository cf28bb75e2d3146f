#!/usr/bin/env bash
# A model-made test. Agents by hand, with a hosts file of two hosts. The job grows onto three more, and outlives the two. They reboot,
# and for a while reach only each other. They must not begin a second history under the same job id. A file of one host is refused.
# CONTROL: they reach all at once.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=2)
sh("head -n 1 hosts >one; umask 077; head -c 32 /dev/urandom | base64 >secret")
os.environ.update(LANDFALL_SECRET_FILE=f"{folder}/secret", LANDFALL_JOB_ID="run-1")


def start_agent(host: int, hosts: str = "hosts") -> Process:
    options = f"--hosts {hosts} --host {address(host)} --min-ranks 1 --max-ranks 5"
    return launch(f"ip netns exec h{host} env TMPDIR={folder}/tmp{host} landfall agent {options} -- {SOLVER}")


agents = [start_agent(host) for host in range(5)]
expect_work_on(range(5), 60)
for host in (0, 1):
    power_off(host)
    expect_work_on(range(host + 1, 5), 60)
first_views = text().count("view 1 members")
sh(f"ip link add rack up type bridge; for v in v0 v1; do ip link set $v master {'br0' if CONTROL else 'rack'}; done")
agents[:2] = start_agent(0), start_agent(1)
time.sleep(8)
if text().count("view 1 members") > first_views:
    bug("the listed hosts have founded a second job")
sh("for v in v0 v1; do ip link set $v master br0; done")
expect_work_on(range(5), 60)
finish(agents[2])
expect(lambda: not list(folder.glob("secret.*")), "the removal of the job's mark")
alone = start_agent(0, "one")
expect(lambda: alone.poll() == 1 and "two hosts or more" in text(), "the refusal of a file of one host", 5)
holds("the job has one history")
END
