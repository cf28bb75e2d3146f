#!/usr/bin/env bash
# A model-made test of "a host is never left for having more work". Each host has the same quota of half a core, as a container
# may, and two ranks with two workers each. One has most of the work, so its tasks wait for its own quota. The job must stay
# on it. CONTROL: there is no quota, and its tasks wait for its two cores.
# Busy: the hosts must see more cores than their quota.
# Known issue: is slow
# Heavy: it fills its cores for half a minute
source "$(dirname "$0")/../harness/base.sh"
python3 - >graph.csv <<'END'
print("task,rank,work_us,bytes,inputs")
task, before = 0, ""
for step in range(200):
    first = task
    for rank in [0, 1] * 8 + [2 + step % 4]:
        print(f"{task},{rank},5000,64,{before}")
        task += 1
    before = " ".join(map(str, range(first, task)))
END
steps ssh_hosts changing_pool <<'END'
from shutil import which

@contextlib.contextmanager
def quota(host):
    group = Path("/sys/fs/cgroup/cpu", own[1], f"landfall-{folder.name}-{host}")
    group.mkdir()
    try:
        (group / "cpu.cfs_quota_us").write_text("-1" if CONTROL else "50000")
        (group / "cgroup.procs").write_text(str(min(pids(host))))
        yield
    finally:
        for pid in (group / "cgroup.procs").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (group.parent / "cgroup.procs").write_text(pid)
        group.rmdir()

own = re.search(r":cpu(?:,cpuacct)?:/(.*)", Path("/proc/self/cgroup").read_text())
need(own, "it needs version 1 of the cpu cgroup")
cores = sorted(os.sched_getaffinity(0))
need(len(cores) >= 3, "it needs three cores")
make_pool(4, listed=4)
Path("hosts").write_text("".join(f"{address(host)} slots=2\n" for host in range(4)))
for host in range(4):
    os.sched_setaffinity(min(pids(host)), cores[2:] if host in (1, 2) else cores[:2])
os.environ["LANDFALL_SLOW_AFTER"] = "5"
replay = f"{which('landfall')} replay graph.csv --workers 2 --checkpoint-every 1 --no-simulate"
with contextlib.ExitStack() as quotas:
    for host in range(4):
        quotas.enter_context(quota(host))
    job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 -- {replay}")
    with contextlib.suppress(subprocess.TimeoutExpired):
        job.wait(120)
need(job.returncode == 0 and "digest" in text(), text()[-400:])
bug("; ".join(said())) if f"{address(0)} is slow" in text() else holds("the busy host was kept")
END
