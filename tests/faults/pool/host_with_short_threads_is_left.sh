#!/usr/bin/env bash
# Three equal hosts of one core run each task on a new thread. One has three times the work, and must not be left as slow.
# CONTROL: the threads last.
# Busy: each host has a core of its own.
# Known issue: is slow
source "$(dirname "$0")/../harness/base.sh"
build short_threads
steps ssh_hosts changing_pool <<'END'
cores = sorted(os.sched_getaffinity(0))
make_pool(4, listed=4)
for host in range(4):
    os.sched_setaffinity(min(pids(host)), [cores[0] if host == 1 else cores[1:][host % len(cores[1:])]])
os.environ["LANDFALL_SLOW_AFTER"] = "3"
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 -- {folder}/short_threads" + " lasting" * CONTROL)
end = time.monotonic() + 15
while time.monotonic() < end and f"{address(1)} is slow" not in text():
    time.sleep(0.1)
need(job.poll() is None, text()[-400:])
bug("; ".join(said())) if f"{address(1)} is slow" in text() else holds("the busy host was kept")
END
