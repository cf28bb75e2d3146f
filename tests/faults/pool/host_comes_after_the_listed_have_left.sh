#!/usr/bin/env bash
# Agents are started by hand, and all hosts of the file are replaced. One more must then get in, by the job's folder. CONTROL=1 keeps
# a listed host.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(7, listed=3)
OPTIONS = "--job-dir job --min-ranks 2 --max-ranks 3"
agents = [start_by_hand(host, OPTIONS) for host in range(3)]
expect_work_on(range(3))


def add(host: int) -> None:
    agents.append(start_by_hand(host, OPTIONS))
    expect(lambda: f"{address(host)} is ready for ranks" in said(), f"host {host}")


for host in range(2 if CONTROL else 3):
    add(host + 3)
    agents[host].terminate()
    expect(lambda: agents[host].poll() is not None, "the end of an agent")
    expect_work_on(range(host + 1, host + 4))
add(6)
finish(agents[-1])
holds("; ".join(said()))
END
