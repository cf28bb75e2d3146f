#!/usr/bin/env bash
# When a login ends, the hosts signal all that it has started. Once --detach has given 0, the job must run. CONTROL: they do not.
# Known issue: --detach gave 0, and then
source "$(dirname "$0")/../harness/ssh.sh"
cp "$here/logind.py" .
on_hosts <<'END'
import sys
make_hosts()
if not CONTROL:
    key = Path("home/.ssh/authorized_keys")
    key.write_text(f'command="{sys.executable} {folder}/logind.py" {key.read_text()}')
job = Job("--detach --job-dir run", WAVE_STEPS=150)
if job.wait(30) != 0:
    holds(f"--detach was refused: {job.text()}") if "login" in job.text() else broken(job.text())
time.sleep(1)
job.attach("run")
held, seen = job.outcome(60)
holds(seen) if held else bug(f"--detach gave 0, and then {seen}")
END
