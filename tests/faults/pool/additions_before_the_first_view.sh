#!/usr/bin/env bash
# A model-made test. Two hosts are added in turn, and the first has yet to get its rank when the second comes. Both must get one.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=2)
Path("hold-view").touch()
job = launch(f"landfall run --job-dir job --hosts hosts --min-ranks 2 --max-ranks 4 -- {SOLVER}")
expect(lambda: text().count("held before") == 2, "the join")
succeed(begin("add", [2]))
succeed(begin("add", [3]))
Path("hold-view").unlink()
expect_work_on(range(4))
finish(job)
holds("; ".join(said()))
END
