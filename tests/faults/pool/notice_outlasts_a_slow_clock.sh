#!/usr/bin/env bash
# The first host's wall clock is a minute behind. It and another host get SIGTERM, and the other's drain is still under way when the
# supervisor moves. That drain must keep its time. CONTROL=1 has right clocks.
source "$(dirname "$0")/../harness/ssh.sh"
compile skewed_clock.so gcc -shared -fPIC "$here/skewed_clock.c"
on_a_pool <<'END'
make_pool(7, listed=7)
skew = "" if CONTROL else f"LD_PRELOAD={folder}/skewed_clock.so"
Path("rank").write_text(f'[ -z "$LANDFALL_SUCCESSOR" ] || until [ -e go.$LANDFALL_RANK ]; do sleep 0.05; done; exec {SOLVER}')
agents = [start_by_hand(host, "--min-ranks 2 --spare-hosts 2", "sh rank", skew * (host == 0)) for host in range(7)]
expect_work_on(range(5))
for host in (0, 1):
    agents[host].terminate()
    expect(lambda: f"{address(host)} has been told to end" in text(), "the notice")
Path("go.0").touch()
expect(lambda: "has taken over" in text() and "view 2" in text(), "the takeover")
work_a_while()
Path("go.1").touch()
expect_work_on(range(2, 7))
finish(agents[6])
failed = [line for line in said() if "has failed" in line]
bug(f"{failed}, and the steps {repeated_steps()} were taken twice") if failed or repeated_steps() else holds("; ".join(said()))
END
