#!/usr/bin/env bash
# A job begins on one of four ranks. Hosts that are added fill the vacancies, and a further one becomes a spare, onto which a host
# with SIGTERM is drained. One that cannot be reached is refused. No step may be taken twice.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(6, listed=1)
job = launch(f"landfall run --job-dir job --hosts hosts --max-ranks 4 -- {SOLVER}")
expect_work_on([0])
succeed(begin("add", [1]))
expect_work_on([0, 1])
if "2 running, 2 retired" not in (seen := sh("landfall status job 2>&1 || echo failed")) or "failed" in seen:
    bug(f"with two vacant ranks, status says: {seen}")
for pid in pids(5):
    os.kill(pid, signal.SIGKILL)
fail(begin("add", [5]), "Connection refused")
succeed(begin("add", [2, 3]))
succeed(begin("add", [4]))
expect_work_on([0, 1, 2, 3])
tell_to_end(0)
expect(lambda: not solvers(0), "the end of the rank with notice")
expect_work_on([1, 2, 3, 4])
finish(job)
bug(f"the steps {repeated_steps()} were taken twice") if repeated_steps() else holds("; ".join(said()))
END
