#!/usr/bin/env bash
# The spares' agents are stopped for under 5 s, and a rank crashes just after. The next time, a rank crashes during the pause. Each
# must move to a spare. CONTROL=1 leaves the pauses out.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
solver = SOLVER.replace("WAVE_SAVE=9999", "WAVE_SAVE=5")
agents = [start_by_hand(host, "--spare-hosts 2", solver) for host in range(5)]
expect_work_on(range(3))


def hiccup(spares: list[int], crash_after: float, victim: int) -> None:
    work_a_while()
    rank = solvers(victim)[0]
    for host in [] if CONTROL else spares:
        agents[host].send_signal(signal.SIGSTOP)
    crash = threading.Timer(crash_after, os.kill, (rank, signal.SIGKILL))
    crash.start()
    time.sleep(4.5)
    for host in spares:
        agents[host].send_signal(signal.SIGCONT)
    crash.join()


hiccup([3, 4], crash_after=5, victim=1)
expect_work_on([0, 2, 3])
hiccup([4], crash_after=3.5, victim=2)
expect_work_on([0, 3, 4])
finish(agents[0])
holds("; ".join(said()))
END
