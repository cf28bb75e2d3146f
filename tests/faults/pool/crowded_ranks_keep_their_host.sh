#!/usr/bin/env bash
# Each host has one core, and two ranks with two workers each. One host has sixteen times the work, so its tasks wait for each other.
# It is busy and not slow, and the job must stay on it.
# Busy: each host has a core of its own.
source "$(dirname "$0")/../harness/base.sh"
python3 - >graph.csv <<'END'
print("task,rank,work_us,bytes,inputs")
task, before = 0, ""
for step in range(120):
    first = task
    for rank in [0, 1] * 8 + [2 + step % 2, 4 + step % 2]:
        print(f"{task},{rank},5000,64,{before}")
        task += 1
    before = " ".join(map(str, range(first, task)))
END
steps ssh_hosts changing_pool <<'END'
from shutil import which
cores = sorted(os.sched_getaffinity(0))
make_pool(4, listed=4)
Path("hosts").write_text("".join(f"{address(host)} slots=2\n" for host in range(4)))
for host in range(4):
    os.sched_setaffinity(min(pids(host)), [cores[0] if host == 0 else cores[1:][host % len(cores[1:])]])
os.environ["LANDFALL_SLOW_AFTER"] = "3"
replay = f"{which('landfall')} replay graph.csv --workers 2 --checkpoint-every 1 --no-simulate"
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 -- {replay}")
expect(lambda: job.poll() is not None, "the job's end", 120)
need(job.returncode == 0 and "digest" in text(), text()[-400:])
bug("; ".join(said())) if f"{address(0)} is slow" in text() else holds("the busy host was kept")
END
