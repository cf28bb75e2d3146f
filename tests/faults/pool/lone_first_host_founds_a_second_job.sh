#!/usr/bin/env bash
# A model-made test. Agents by hand, with a hosts file of one host. The job grows onto three more, and outlives the first. When that
# has rebooted, its agent knows of no other host to ask. It must still not begin a second history under the same job id.
# CONTROL: it does not return.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=1)
sh("sed -i 's/$/ slots=2/' hosts; umask 077; head -c 32 /dev/urandom | base64 >secret")
os.environ.update(LANDFALL_SECRET_FILE=f"{folder}/secret", LANDFALL_JOB_ID="run-1")


def start_agent(host: int) -> Process:
    options = f"--hosts hosts --host {address(host)} --min-ranks 2 --max-ranks 5"
    return launch(f"ip netns exec h{host} env TMPDIR={folder}/tmp{host} landfall agent {options} -- {SOLVER}")


for host in range(4):
    start_agent(host)
expect(lambda: working_ranks() == 5, "work on all hosts")
power_off(0)
expect_work_on(range(1, 4), 60)
if CONTROL:
    holds("the job went on without its first host")
switch_on(0)
agent = start_agent(0)
expect(lambda: text().count("view 1 members") > 2 or working_ranks() > 3 or agent.poll(), "the first host's return", 60)
if text().count("view 1 members") > 2:
    bug("the first host has founded a second job")
expect(lambda: working_ranks() == 5, "work on the first host again", 60)
holds("the job has one history")
END
