#!/usr/bin/env bash
# A host's tasks take three times as long. The job leaves it by itself, repeats no step, and takes it back only when it would otherwise fail.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
os.environ |= {"LANDFALL_PEER_TIMEOUT": "3", "LANDFALL_SLOW_AFTER": "3"}
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 -- {SOLVER}")
expect_work_on(range(4))
Path("tmp2/slow").touch()
expect(lambda: f"the ranks have left the slow host {address(2)}" in said(), "the move")
expect_work_on([0, 1, 3, 4])
Path("tmp1/slow").touch()
expect(lambda: "no spare has room" in text(), "a word about the second slow host")
if solvers(2) or repeated_steps():
    bug(f"the steps {repeated_steps()} were repeated, or a rank is on the slow host")
power_off(3)
expect_work_on([0, 1, 2, 4])
finish(job)
holds("; ".join(said()))
END
