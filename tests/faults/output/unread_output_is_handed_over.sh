#!/usr/bin/env bash
# Agents are started by hand, and nobody reads the first one's output. It gets SIGTERM, as does another whose lines are still
# unprinted. The job must work on, and the next supervisor must print those lines.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(5, 5)
sh("umask 077; head -c 32 /dev/urandom | base64 >secret; mkfifo pipe")
held = os.open("pipe", os.O_RDWR)
sh("dd if=/dev/zero of=pipe oflag=nonblock bs=4096 2>/dev/null || true")
print_in_each_step(1)
agents = [
    spawn(f"""LANDFALL_SECRET_FILE=secret LANDFALL_JOB_ID=1 exec ip netns exec h{host} \
              landfall agent --hosts hosts --min-ranks 2 ./teller >{f"out{host}" if host else "pipe"} 2>errors{host}.log""")
    for host in range(5)
]
need(take_steps(), "no work")
for host in 1, 0:
    agents[host].terminate()
    need(within(30, lambda: not Path(f"/proc/{process_of(host)}").exists()), "a rank has not left")
    time.sleep(1)
if not take_steps(seconds=20):
    bug("no save succeeds once the supervisor's rank has left")
end()
expect_all(status_of(agents[2]), "".join(read(f"out{host}") for host in range(5)), range(5))
holds("the job worked on, with every line")
END
