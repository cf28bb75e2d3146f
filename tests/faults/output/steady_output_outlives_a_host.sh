#!/usr/bin/env bash
# A detached job prints faster than its first host can copy, from its start, and that host loses power. The other ranks live on, so
# `attach` must have all their lines.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(4)
sh("ip netns exec h0 tc qdisc add dev eth0 root tbf rate 50mbit burst 32kb latency 20ms")
detach("--min-ranks 2", command=f"sh -c 'seq -f chat%0200g 20000 & exec {TELLER}'")
time.sleep(1.5)
power_off(0)
need(take_steps(seconds=40) and within(30, lambda: not sh("pgrep -x -r D,R,S seq || true")), "the job has not resumed")
end()
status, text = attach()
lines = len(set(re.findall(r"^\[[123]\] chat\d{200}$", text, re.MULTILINE)))
seen = f"status {status}, and the ranks that lived on have {lines} of their 60000 lines: {words_in(text)}"
holds(seen) if (status, lines) == (0, 60000) else bug(seen)
END
