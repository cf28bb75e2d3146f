#!/usr/bin/env bash
# Heavy: it has the default times, and takes seven minutes.
# Busy: each host has a core of its own.
# The seismic job on three hosts and a spare. While it is healthy, no host is left and `top` calls no rank slow. Then a host gets a third of
# its core, by a quota and by a neighbour's load. Each time `top` must name it, and the job must leave it within three minutes.
# shellcheck disable=SC2034  # The harness reads it.
limit=900
source "$(dirname "$0")/../harness/base.sh"
steps campaign ssh_hosts <<'END'
import subprocess
cores = sorted(os.sched_getaffinity(0))
need(len(cores) >= 4, "it needs four cores")
make_pool(4, listed=4)
for host in range(4):
    os.sched_setaffinity(min(pids(host)), [cores[host]])
sh("""landfall generate seismic --ranks 3 --tasks 3000000 --block-scale 0.1 --work-scale 5 |
      landfall prepare - parts --cores 1 --no-simulate""")
replay = f"{which('landfall')} replay parts --memory 128MiB --checkpoint-every 4"
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 -- {replay}")

def slow_ranks():
    return [rank["rank"] for rank in json.loads(sh("landfall top job --once --json --seconds 5"))["slow_ranks"]]

@contextlib.contextmanager
def quota(host):
    own = re.search(r":cpu(?:,cpuacct)?:/(.*)", Path("/proc/self/cgroup").read_text())
    need(own, "it needs version 1 of the cpu cgroup")
    group = Path("/sys/fs/cgroup/cpu", own[1], f"landfall-{folder.name}")
    group.mkdir()
    try:
        (group / "cpu.cfs_quota_us").write_text("33000")
        (group / "cgroup.procs").write_text(str(ranks_on(host)[0]))
        yield
    finally:
        for pid in (group / "cgroup.procs").read_text().split():
            (group.parent / "cgroup.procs").write_text(pid)
        group.rmdir()

@contextlib.contextmanager
def neighbours(host):
    hogs = [subprocess.Popen(["taskset", "-c", str(cores[host]), "sh", "-c", "while :; do :; done"], start_new_session=True) for _ in range(2)]
    yield
    for hog in hogs:
        hog.kill()

while "saved" not in text():
    need(job.poll() is None, text())
    sleep(1)
note(sh("landfall top job --once --seconds 5"))
for _ in range(15):
    if (named := slow_ranks()) or "is slow" in text():
        bug(f"the job is healthy, but top names {named}, and the launcher said {said()}")
seen = []
for slowing, rank in ((quota, 0), (neighbours, 1)):
    began = now()
    with slowing(rank):
        note(sh("landfall top job --once --seconds 5"))
        named, has_left = slow_ranks(), f"the ranks have left the slow host {address(rank)}"
        while has_left not in said() and now() < began + SECONDS_TO_LEAVE_A_SLOW_HOST:
            sleep(0.1)
    if named != [rank] or has_left not in said():
        bug(f"with {slowing.__name__} on rank {rank}, top names {named}, and the launcher said {said()}")
    seen.append(f"{slowing.__name__}: left after {now() - began:.0f} s")
    succeed(begin("add", [rank]))
    sleep(10)
holds("; ".join(seen + said()))
END
