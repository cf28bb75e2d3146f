#!/usr/bin/env bash
# A drained rank's successor is so slow to reach `join` that the job goes on without it. No fault happens, so no finished step may
# be undone when it comes. With CONTROL=1 it is in time.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 --min-ranks 3 -- {SOLVER}")
expect_work_on(range(4))
if not CONTROL:
    Path("hold-join").touch()
succeed(begin("drain", [2], "--within 10"))
if not CONTROL:
    expect_work_on([0, 1, 3])
    work_a_while()
    Path("hold-join").unlink()
expect_work_on([0, 1, 3, 4])
finish(job)
bug(f"the steps {repeated_steps()} were taken twice") if repeated_steps() else holds("; ".join(said()))
END
