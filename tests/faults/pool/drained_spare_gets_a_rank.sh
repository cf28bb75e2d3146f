#!/usr/bin/env bash
# A spare is drained while a successor is on its way there. The rank must go to the next spare.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 2 --min-ranks 2 -- {SOLVER}")
expect_work_on(range(3))
os.kill(min(pids(3)), signal.SIGSTOP)  # Its sshd, so that the successor stays on its way.
first = begin("drain", [1], "--within 30")
expect(lambda: f"draining {address(1)}" in said(), "the first drain")
succeed(begin("drain", [3]))
power_off(3)
succeed(first)
if any(line.endswith(f"goes on at {address(3)}") for line in said()):
    bug(f"the rank went to the host that is off: {said()}")
expect_work_on([0, 2, 4])
finish(job)
holds("; ".join(said()))
END
