#!/usr/bin/env bash
# The agents are started in a tree, and the spare's parent there loses power. Work must resume within 20 s. CONTROL: there is no tree.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
tree = "" if CONTROL else "--fan-out 4"
job = launch(f"landfall run --hosts hosts --spare-hosts 1 --min-ranks 4 {tree} -- {BOTH_LEVELS}")
expect_work_on(range(4))
power_off(0)
expect(lambda: "0.1@" in text() and working_ranks() == 4, "work on the spare", 20)
finish(job)
holds("; ".join(said()))
END
