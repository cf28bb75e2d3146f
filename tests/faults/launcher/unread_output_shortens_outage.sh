#!/usr/bin/env bash
# A model-made test of "an outage of under 30 s ends no rank", while nobody reads the launcher's output. CONTROL: it is read.
source "$(dirname "$0")/../harness/ssh.sh"
steps ssh_hosts <<'END'
make_hosts()
line = [*"landfall run --hosts hosts -- sh -c".split(), "yes $(printf %0999d 0) | head -c 20M & exec tail -f /dev/null"]
subprocess.Popen(line, stdout=subprocess.DEVNULL if CONTROL else subprocess.PIPE, stderr=open("log", "w"))
sh("timeout 30 sh -c 'until [ $(pgrep -cx tail) = 8 ]; do sleep 0.1; done'; sleep 7.5")
cut_launcher()
time.sleep(29)
heal_launcher()
time.sleep(12)
left = int(sh("pgrep -cx -r D,R,S tail || true"))
failed = Path("log").read_text().count("code 255")
(holds if (left, failed) == (8, 0) else bug)(f"{left} of 8 ranks are left, and {failed} count as failed")
END
