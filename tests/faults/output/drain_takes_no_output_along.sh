#!/usr/bin/env bash
# All hosts that keep a detached job's folder are drained at once, and the links to the others are slow. A drain with too little time
# must fail, and the job must go on saving. After one that succeeds, the hosts are switched off, and every line must be left.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(10)
keepers, others = [0, 8, 4, 2, 6], [1, 3, 5, 7, 9]
detach("--min-ranks 2")
print_in_each_step(500)
need(within(30, lambda: os.path.getsize("disk0/run/output") > 5e6), "too little output")
print_in_each_step(0)
need(sorted(keepers) == [host for host in range(10) if Path(f"disk{host}/run").exists()], "other hosts keep the folder")
for host in others:
    sh(f"tc qdisc add dev v{host} root tbf rate 8mbit burst 32kb latency 20ms")

drain = begin("drain", keepers, "--within 3s")
while drain.poll() is None:
    if not take_steps(1, seconds=6):
        bug("no save succeeds while the output is being copied")
whole = os.path.getsize("disk0/run/output")
if not any(len(read(f"disk{host}/run/output")) == whole for host in others):
    fail(drain, "output")

succeed(begin("drain", keepers))
for host in keepers:
    power_off(host)
need(take_steps(), "the job has not gone on")
sh("for host in 1 3 5 7 9; do tc qdisc del dev v$host root; done")
end()
expect_all(*attach(), range(10))
holds("every line is left")
END
