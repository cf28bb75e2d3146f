#!/usr/bin/env bash
# V11. Sixteen ranks have made 3,000 commits with notes of 4 KiB (12 MB). The keeper, whose link carries 50 Mbit/s
# and so needs 2 s for that, is restarted with no log. It must learn it from the ranks. CONTROL=1: 20 commits.
# Busy: it makes thousands of commits, and every rank must take part in each.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(16)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
count = 20 if CONTROL else 3000
must(ranks[:1], f"commit 1 {count} 4096", 45)
must(ranks, f"commit {count} {count} 4096")
sh(f"tc qdisc add dev {keeper.host.name} root tbf rate 50mbit burst 64k latency 50ms")
keeper.kill()
keeper = job.keeper()
began = time.monotonic()
while time.monotonic() - began < 45:
    views = together(ranks, "view", 15)
    if all(view.startswith("ok") and view.endswith(f" {','.join(map(str, range(16)))} {count}") for view in views):
        holds(f"the keeper learned the log, and the job had its next view after {time.monotonic() - began:.0f} s")
sent = int(sh(f"ip -s link show {keeper.host.name}").splitlines()[-1].split()[0]) // 10**6
bug(f"no view after 45 s, in which the ranks sent the keeper {sent} MB: {views[0][:110]}")
END
