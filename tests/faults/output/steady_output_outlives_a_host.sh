#!/usr/bin/env bash
# A detached job prints faster than its first host can copy, from its start, and that host loses power. The other ranks live on, so
# `attach` must have all their lines.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(4)
sh("ip netns exec h0 tc qdisc add dev eth0 root tbf rate 50mbit burst 32kb latency 20ms")
print_in_each_step(400)
detach("--min-ranks 2")
time.sleep(2)
power_off(0)
print_in_each_step(1)
need(take_steps(seconds=40), "the job has not resumed")
end()
expect_all(*attach(), ranks=(1, 2, 3))
holds("the ranks that lived on have every line")
END
