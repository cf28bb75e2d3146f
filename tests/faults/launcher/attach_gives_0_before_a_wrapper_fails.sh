#!/usr/bin/env bash
# In a detached job with recovery, a --remote-start wrapper fails some time after its ranks have ended. `attach` must give that
# status, and no copy of the folder may say 0. CONTROL: the wrapper succeeds.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
wanted = 0 if CONTROL else 3
Path("wrapper").write_text(f'#!/bin/sh\nssh "$@" || exit\n[ "$1" != {address(1)} ] || {{ sleep 2; exit {wanted}; }}\n')
os.chmod("wrapper", 0o755)
job = Job(f"--detach --job-dir run --min-ranks 2 --agents yes --remote-start {folder}/wrapper", WAVE_STEPS=100)
need(job.wait(30) == 0, f"no start: {job.text()}")
job.attach("run")
status = job.wait(60)
need("RESULT" in job.text(), f"no result: {job.text()[-300:]}")
holds(f"attach gave {status}") if status == wanted else bug(f"attach gave {status}")
END
