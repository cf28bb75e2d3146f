#!/usr/bin/env bash
# A job has only --restart. A host gets SIGTERM, and reboots so slowly that the job goes on without its ranks. No finished step may
# be undone when they return. With CONTROL=1 the host is back in time.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=3)
Path("hosts").write_text(Path("hosts").read_text() + f"{address(3)} slots=2\n")
job = launch(f"landfall run --job-dir job --hosts hosts --restart -- {SOLVER}")
expect(lambda: working_ranks() == 5, "work")
refuse_logins(3)
tell_to_end(3)
expect(lambda: sum("as planned" in line for line in said()) == 2, "the departures")
if not CONTROL:
    expect_work_on(range(3))
    work_a_while()
take_logins_in_a_new_boot(3)
expect(lambda: working_ranks() == 5 and len(solvers(3)) == 2, "the host's return")
finish(job)
bug(f"the steps {repeated_steps()} were taken twice") if repeated_steps() else holds("; ".join(said()))
END
