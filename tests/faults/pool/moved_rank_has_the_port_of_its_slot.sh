#!/usr/bin/env bash
# Hosts have two slots. The second rank of a host goes to the spare, and comes back by a drain. Then all ranks are killed.
# The job must resume from its folder. With CONTROL=1 the host's first rank makes the trip.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_hosts()
Path("hosts").write_text(f"{address(0)} slots=2\n{address(1)} slots=2\n{address(2)}\n")
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 --restart -- {BOTH_LEVELS}")
expect(lambda: "took 12" in text(), "work after the first save")
succeed(begin("retire", [], f"--ranks {2 if CONTROL else 3}"))
expect(lambda: solvers(2) and working_ranks() == 4 and "view 2" in text(), "work on the spare")
succeed(begin("add", [1]))
succeed(begin("drain", [2]))
expect(lambda: len(solvers(1)) == 2 and working_ranks() == 4 and "view 3" in text(), "the rank's return")
sh("pkill -STOP -x wave; pkill -KILL -x wave")
expect(lambda: text().count("view 1 members") == 8, "the resume")
finish(job)
holds("; ".join(said()))
END
