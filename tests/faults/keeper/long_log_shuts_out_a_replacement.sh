#!/usr/bin/env bash
# V8, V4. A job with a folder has made 4,000 commits, and a rank is replaced. Opening a file takes the keeper 0.5 ms,
# as on a network file system. The job must get its next view. CONTROL=1: 20 commits.
# Busy: it makes thousands of commits, and every rank must take part in each.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
count = 20 if CONTROL else 4000
must(ranks, f"commit 1 {count}", 45)
slow = Process("strace", keeper.host, ["strace", "-f", "-o", "/dev/null", "-e", "trace=openat", "-e", "inject=openat:delay_enter=500",
                                       "-p", str(keeper.process.pid)], {})
need(until(lambda: any("attached" in line for line in slow.lines), 5), "strace did not attach")
must(ranks, f"commit {count + 1}")
ranks[2].kill()
ranks[2] = job.rank(2, LANDFALL_RESTARTED=1)
need(ranks[2].result("joined", 20).startswith("ok"), "the replacement did not join")
began = time.monotonic()
views = together(ranks, "view", 45)
if views != [f"ok 2 0,1,2 {count + 1}"] * 3:
    for _ in range(2):
        again = together([rank for rank, view in zip(ranks, views) if not view.startswith("ok")], "view", 12)
    bug(f"next_view gave {[view[:20] for view in views]}, and two calls later {[view[:20] for view in again]}")
holds(f"the job had its next view after {time.monotonic() - began:.1f} s")
END
