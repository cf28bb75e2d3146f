#!/usr/bin/env bash
# The five hosts that keep a detached job's folder get SIGTERM, and the links to the others are slow. The supervisor's has only a
# short notice, and each other is switched off as soon as its agent has gone. Every line must be left.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(9)
keepers, others = [0, 8, 4, 2, 6], [1, 3, 5, 7]
Path("hosts").write_text("".join(f"{address(host)} slots={1 + host % 2}\n" for host in range(9)))
restarts = "RESTARTS" in os.environ
detach("--restart" if restarts else "--min-ranks 2")
print_in_each_step(300)
need(within(30, lambda: os.path.getsize("disk0/run/output") > 4e6), "too little output")
print_in_each_step(0)
need(take_steps() and within(30, lambda: not lost_lines(read("disk2/run/output"), range(13))), "the copies do not catch up")
for host in others:
    sh(f"tc qdisc add dev v{host} root tbf rate 16mbit burst 32kb latency 20ms")
agents = {host: int(sh(f"ps -o ppid= {solver}")) for host in keepers for solver in pids(host) if read(f"/proc/{solver}/comm") == "teller\n"}
sh(f"kill -s TERM {' '.join(map(str, agents.values()))}")
need(within(20, lambda: not any(Path(f"/proc/{process_of(rank)}").exists() for rank in (0, 3, 6, 9, 12))), "the ranks have not left")
if not restarts:
    power_off(keepers.pop(0))
for host in keepers:
    if not within(20, lambda: not Path(f"/proc/{agents[host]}/cwd").exists()):
        bug(f"the agent of host {host} has not been dismissed")
    power_off(host)
need(take_steps(), "the job has not gone on")
sh("for host in 1 3 5 7; do tc qdisc del dev v$host root; done")
end()
expect_all(*attach(), range(13))
holds("every line is left")
END
