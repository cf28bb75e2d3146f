#!/usr/bin/env bash
# A service manager stops an agent's unit, so each of its processes gets SIGTERM. Another host's agent gets one notice twice within
# a moment, as through `timeout`. Both hosts must be drained, with no step undone, also where a script runs the program.
# CONTROL: only the agents get the signal, once.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
Path("script").write_text(f'[ $LANDFALL_RANK = 2 ] || exec {SOLVER}\n{SOLVER}; exit')
make_pool(5, listed=5)
job = launch(f"landfall run --job-dir job --hosts hosts --min-ranks 2 --stage solve -- sh {folder}/script")
expect_work_on(range(5))
for host, hosts_left in (1, [0, 2, 3, 4]), (2, [0, 3, 4]), (3, [0, 4]):
    time.sleep(1)
    agent = agent_of(host)
    others = [pid for pid in pids(host) if pid > agent] if host < 3 else [agent]
    for pid in [agent, *others * (not CONTROL)]:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGTERM)
        time.sleep(0.002)
    expect_work_on(hosts_left)
    if repeated_steps():
        bug(f"the notice to host {host} has undone {len(repeated_steps())} steps: {said()[-3:]}")
finish(job)
holds("no step was undone")
END
