#!/usr/bin/env bash
# A model-made test. A detached job loses its supervisor, and no host has a TMPDIR for the next. The job must end, with a status and
# the cause, and leave no process.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=3)
sh(f"landfall run --detach --job-dir job --hosts hosts --restart -- {SOLVER}")
job = launch("landfall attach job")
expect_work_on(range(3))
sh("for tmp in tmp?; do until [ -f $tmp ]; do mv $tmp $(mktemp -u old-XXXXXX); touch $tmp; done; done")  # An agent may make it again.
signal_process(0, "supervisor", signal.SIGKILL)
expect(lambda: job.poll() is not None, "the job's end", seconds=45)
if job.returncode != 1 or "failed on one host after another" not in text():
    bug(f"the job gave {job.returncode}, and said {said()[-2:]}")
expect(lambda: all(len(pids(host)) == 1 for host in range(3)), "the end of all but sshd", 15)
holds("the job gave 1")
END
