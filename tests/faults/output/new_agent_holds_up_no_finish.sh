#!/usr/bin/env bash
# An idle spare's agent is stopped as `finish` asks for its output. It is killed and started again, while a member's agent is slow to
# answer. `finish` must not wait for an answer from the agent that has gone.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(4, 4)
sh("umask 077; head -c 32 /dev/urandom | base64 >secret")


def start_agent(host: int) -> Process:
    return spawn(f"""LANDFALL_SECRET_FILE=secret LANDFALL_JOB_ID=1 exec ip netns exec h{host} \
                     landfall agent --hosts hosts --spare-hosts 1 ./teller >out{host} 2>>errors{host}.log""")


agents = [start_agent(host) for host in range(4)]
need(take_steps(), "no work")
time.sleep(1)
for host in 2, 3:
    agents[host].send_signal(signal.SIGSTOP)
tell()
time.sleep(0.5)
agents[3].kill()
agents[3].wait()
agents[3] = start_agent(3)
time.sleep(3.5)
agents[2].send_signal(signal.SIGCONT)
expect_all(status_of(agents[0], 20), read("out0"), range(3))
holds("the job finished")
END
