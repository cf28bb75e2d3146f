#!/usr/bin/env bash
# A rank's tasks take three times as long on any host. It is moved once, and its host becomes a spare again. The next supervisor knows that,
# and still leaves a host that is slow.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(7, listed=7)
os.environ |= {"LANDFALL_PEER_TIMEOUT": "3", "LANDFALL_SLOW_AFTER": "2"}
Path("slow-1").touch()
sh(f"landfall run --detach --job-dir job --hosts hosts --spare-hosts 3 -- {SOLVER}")
job = launch("landfall attach job")
expect(lambda: "the cause is likely to be theirs" in text(), "the host's acquittal")
expect_work_on([0, 2, 3, 4])
time.sleep(0.5)  # For the ledger.
power_off(0)
expect_work_on([2, 3, 4, 5])
Path("tmp3/slow").touch()
expect(lambda: f"the ranks have left the slow host {address(3)}" in said(), "the move")
expect_work_on([2, 4, 5, 6])
if re.findall(r"(\S+) is slow: ", text()) != [address(1), address(3)]:
    bug(f"other hosts were taken for slow: {said()}")
finish(job)
holds("; ".join(said()))
END
