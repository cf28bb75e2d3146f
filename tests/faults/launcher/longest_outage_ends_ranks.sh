#!/usr/bin/env bash
# A model-made test of "an outage of under 30 s ends no rank". CONTROL: it lasts for 20 s.
source "$(dirname "$0")/../harness/ssh.sh"
steps ssh_hosts <<'END'
make_hosts()
job = subprocess.Popen("landfall run --hosts hosts -- tail -f /dev/null".split(), stderr=open("log", "w"))
sh("timeout 30 sh -c 'until [ $(pgrep -cx tail) = 8 ]; do sleep 0.1; done'; sleep 3")
cut_launcher()
time.sleep(20 if CONTROL else 29)
heal_launcher()
time.sleep(10)
left = int(sh("pgrep -cx -r D,R,S tail || true"))
failed = Path("log").read_text().count("code 255")
(holds if (left, failed) == (8, 0) else bug)(f"{left} of 8 ranks are left, and {failed} count as failed")
END
