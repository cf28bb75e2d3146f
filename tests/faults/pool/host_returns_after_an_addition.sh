#!/usr/bin/env bash
# A job with vacant ranks loses a host, and one that is added fills its rank. The lost host returns, and must fill another.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=4)
os.environ["LANDFALL_PEER_TIMEOUT"] = "3"
job = launch(f"landfall run --job-dir job --hosts hosts --min-ranks 3 --max-ranks 6 -- {SOLVER}")
expect_work_on(range(4))
power_off(2)
expect_work_on([0, 1, 3])
succeed(begin("add", [4]))
expect_work_on([0, 1, 3, 4])
switch_on(2)
expect_work_on(range(5), seconds=60)
finish(job)
holds("; ".join(said()))
END
