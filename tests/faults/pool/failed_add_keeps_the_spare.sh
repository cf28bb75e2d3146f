#!/usr/bin/env bash
# A job that may grow has one spare. `landfall add` names a host that takes no logins, and fails. The spare must still be there for
# the next drain. CONTROL=1 leaves the command out.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=4)
refuse_logins(4)
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 --max-ranks 8 -- {SOLVER}")
expect_work_on(range(3))
if not CONTROL:
    fail(begin("add", [4]), "is not added")
work_a_while()
succeed(begin("drain", [1]))
expect_work_on([0, 2, 3])
finish(job)
holds("; ".join(said()))
END
