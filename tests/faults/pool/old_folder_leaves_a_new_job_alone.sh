#!/usr/bin/env bash
# Two jobs in turn have one secret, one id and one port. A drain through a copy of the first one's folder must leave the second
# alone. CONTROL=1 gives each job its own secret.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
sh("umask 077; head -c 32 /dev/urandom | base64 >secret")
if not CONTROL:
    os.environ["LANDFALL_SECRET_FILE"] = f"{folder}/secret"
options = f"--hosts hosts --min-ranks 2 --keeper-port 7000 -- {SOLVER}"
job = launch(f"landfall run --job-dir first {options}")
expect_work_on(range(4))
sh("cp -a first job")
finish(job)
sh("rm hurry job.log")
job = launch(f"landfall run --job-dir second {options}")
expect_work_on(range(4))
fail(begin("drain", [1]), "no supervisor" if CONTROL else "that folder's job has ended")
finish(job)
bug(f"the second job said {said()}") if said() else holds("the drain was refused")
END
