#!/usr/bin/env bash
# A --remote-start wrapper fetches each host's results once ssh has ended. The supervisor's host is lost, and with it every wrapper.
# The job may give 0 only if the results have been fetched all the same. CONTROL: no host is lost.
source "$(dirname "$0")/../harness/ssh.sh"
on_hosts <<'END'
make_hosts()
Path("wrapper").write_text(f'#!/bin/sh\nssh "$@" || exit\n! grep -qs RESULT {folder}/run/output* || touch {folder}/fetched-$1\n')
os.chmod("wrapper", 0o755)
job = Job(f"--detach --job-dir run --min-ranks 2 --agents yes --remote-start {folder}/wrapper", WAVE_STEPS=150, WAVE_FOLDER=folder / "saves")
need(job.wait(30) == 0, f"no start: {job.text()}")
time.sleep(1)
if not CONTROL:
    power_off(0)
sh("timeout 60 sh -c 'until [ -e run/status ]; do sleep 0.1; done'")
need(sh("cat run/status") == "0\n", sh("tail -n 3 run/errors*"))
missing = [host for host in HOSTS[1:] if not Path(f"fetched-{address(host)}").exists()]
bug(f"status 0 without the results of the hosts {missing}") if missing else holds("all results were fetched")
END
