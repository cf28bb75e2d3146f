#!/usr/bin/env bash
# The only spare waits for the rank of a slow host, whose program is late to save. Then another host is lost, and its rank must get that spare.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
os.environ |= {"LANDFALL_PEER_TIMEOUT": "3", "LANDFALL_SLOW_AFTER": "2"}
Path("tmp0/slow").touch()
sh(f"landfall run --detach --job-dir job --hosts hosts --spare-hosts 1 -- {SOLVER.replace('HEED=1', 'HEED=0')}")
job = launch("landfall attach job")
expect(lambda: "draining it" in text() and solvers(4), "the successor")
power_off(2)
expect(lambda: re.search(r"view 2 members( \S+){4}", text()), "a view of all ranks")
if not all(map(solvers, [0, 1, 3, 4])):
    bug(f"the ranks are not on the four hosts that remain: {said()}")
holds("; ".join(said()))
END
