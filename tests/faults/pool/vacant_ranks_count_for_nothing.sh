#!/usr/bin/env bash
# Four ranks of 10,000 are held. They are a majority among themselves, so they outlast a launcher that is stopped for longer than a
# lease, and a lost host costs no more than in any job. `status` finds them.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=5)
job = launch(f"landfall run --job-dir job --hosts hosts --spare-hosts 1 --max-ranks 10000 -- {SOLVER}")
expect_work_on(range(4))
job.send_signal(signal.SIGSTOP)
time.sleep(9)
job.send_signal(signal.SIGCONT)
if "4 running" not in (seen := sh("landfall status job 2>&1 || echo failed")) or "failed" in seen:
    bug(f"status says: {seen}")
if "view 2" in text():
    bug(f"the view ended: {re.findall('failed .*', text())[:2]}")
power_off(2)
expect_work_on([0, 1, 3, 4], seconds=12)
finish(job)
holds("; ".join(said()))
END
