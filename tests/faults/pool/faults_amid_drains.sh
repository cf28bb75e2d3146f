#!/usr/bin/env bash
# Hosts of a detached job are drained and added again. At a random moment of each drain, the leaver, a successor, another rank or
# the supervisor is killed. Each drain must still succeed, and the job get all its ranks back. SEED picks the schedule.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
import random

dice = random.Random(seed := int(os.environ.get("SEED", "1")))
make_pool(7, listed=7)
sh(f"landfall run --detach --job-dir run --hosts hosts --spare-hosts 2 --restart -- {SOLVER}; cp -a run job")
job = launch("landfall attach job")


def is_whole() -> bool:
    return working_ranks() == 5 and sum(bool(solvers(host)) for host in range(7)) == 5


for victim in dice.sample(["leaver", "successor", "other", "supervisor"], 4):
    expect(is_whole, f"seed {seed}: a whole job before the {victim}'s turn")
    before = {host: found for host in range(7) if (found := solvers(host))}
    leaver, other = dice.sample(sorted(before), 2)
    seen = text().count("starting")
    command = begin("drain", [leaver], "--within 40")
    expect(lambda: text().count("starting") > seen, "a successor")
    time.sleep(dice.uniform(0, 0.12))
    pattern = {"successor": "-nx wave", "supervisor": "-f 'agent --link [s]upervisor'"}.get(victim)
    targets = sh(f"pgrep {pattern}").split() if pattern else before[leaver if victim == "leaver" else other]
    for pid in targets:
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(pid), signal.SIGKILL)
    succeed(command)
    power_off(leaver)
    expect(is_whole, f"seed {seed}: a whole job after the {victim}'s end")
    switch_on(leaver)
    succeed(begin("add", [leaver]))
finish(job)
holds(f"seed {seed}: {len(said())} lines, with {text().count('has taken over')} takeovers")
END
