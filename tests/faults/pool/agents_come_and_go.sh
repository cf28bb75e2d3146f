#!/usr/bin/env bash
# Agents are started by hand. One on a host that the file lacks fills a vacant rank. SIGTERM to one drains its host, and its next agent
# is used again. SIGTERM to all makes the job save and fail, and the next job resumes from that very step.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=3)
sh("umask 077; head -c 32 /dev/urandom | base64 >secret")
os.environ.update(LANDFALL_SECRET_FILE=f"{folder}/secret", LANDFALL_JOB_ID="run-1")
solver = SOLVER.replace("env", f"env WAVE_FOLDER={folder}/saves")


def start_agent(host: int) -> Process:
    options = f"--hosts hosts --host {address(host)} --min-ranks 2 --max-ranks 4"
    return launch(f"ip netns exec h{host} env TMPDIR={folder}/tmp{host} landfall agent {options} -- {solver}")


agents = [start_agent(host) for host in range(3)]
expect_work_on(range(3))
agents.append(start_agent(3))
expect_work_on(range(4))
agents[1].terminate()
expect(lambda: agents[1].poll() is not None, "the end of the agent with notice", 20)
expect_work_on([0, 2, 3])
agents[1] = start_agent(1)
expect_work_on(range(4))
for agent in agents:
    agent.terminate()
expect(lambda: all(agent.poll() for agent in agents), "the failure of all agents", 20)
finish(launch(f"landfall run -n 2 -- {solver}"))
bug(f"the steps {repeated_steps()} were taken twice") if repeated_steps() else holds("; ".join(said()))
END
