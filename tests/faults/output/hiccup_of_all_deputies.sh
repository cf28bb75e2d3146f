#!/usr/bin/env bash
# All hosts but the supervisor's are stopped for 4 s, and the job prints its result meanwhile. It must keep its checkpoint until
# another host has that, and every copy must get the status.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(3)
Path("hosts").write_text(f"{address(0)} slots=2\n{address(1)}\n{address(2)}\n")
print_in_each_step(1)
detach("--min-ranks 2")
for rank in 2, 3:  # So that only the copies need those hosts.
    os.kill(process_of(rank), signal.SIGKILL)
need(within(20, lambda: "goes on with 2 ranks" in read("disk0/run/errors")) and take_steps(), "the job has not gone on")
need(within(20, lambda: read("disk1/run/output") and read("disk2/run/output")), "there are no copies")
agents = [agent_of(1), agent_of(2)]
sh(f"kill -s STOP {agents[0]} {agents[1]}")
time.sleep(3)
tell()
expect_finish_to_wait("while only one host had the result", seconds=1.5)
sh(f"kill -s CONT {agents[0]} {agents[1]}")
for host in 1, 2:
    if not within(20, lambda: read(f"disk{host}/run/status")):
        bug(f"the copy of host {host} has no status")
    expect_all(*attach(f"disk{host}/run"), range(2))
holds("both copies have all")
END
