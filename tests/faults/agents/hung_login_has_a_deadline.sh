#!/usr/bin/env bash
# Logins to the first spare succeed and then hang, as on a dead home folder. A rank crashes, and must get to the second spare.
# CONTROL: those logins fail instead.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
refuse_logins(3)
with open("sshd3.conf", "a") as file:
    print("ForceCommand", "false" if CONTROL else "sleep 1000", file=file)
start_sshd(3)
job = launch(f"env LANDFALL_JOIN_TIMEOUT=12 landfall run --hosts hosts --spare-hosts 2 --min-ranks 3 -- {BOTH_LEVELS}")
expect_work_on(range(3))
os.kill(solvers(1)[0], signal.SIGKILL)
expect_work_on([0, 2, 4])
finish(job)
holds("; ".join(said()))
END
