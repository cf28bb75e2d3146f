#!/usr/bin/env bash
# A host loses its power in the middle of the drain of another. The drain still ends, the job goes on without the lost host, and gets it
# back once it is switched on.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(6, listed=6)
os.environ["LANDFALL_PEER_TIMEOUT"] = "3"
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 --min-ranks 3 -- {SOLVER}")
expect_work_on(range(5))
power_off(2)
succeed(begin("drain", [1]))
power_off(1)
expect_work_on([0, 3, 4, 5])
switch_on(2)
expect_work_on([0, 2, 3, 4, 5], seconds=60)
finish(job)
holds("; ".join(said()))
END
