#!/usr/bin/env bash
# A model-made test of "an outage of up to 25 s ends no rank". While nobody reads the launcher's output, its host is cut
# off for 16 s, and 8 s later for another 8 s. CONTROL: the output is read.
source "$(dirname "$0")/../harness/ssh.sh"
steps ssh_hosts <<'END'
make_hosts()
line = [*"landfall run --hosts hosts -- sh -c".split(), "yes $(printf %0999d 0) | head -c 20M & exec tail -f /dev/null"]
subprocess.Popen(line, stdout=subprocess.DEVNULL if CONTROL else subprocess.PIPE, stderr=open("log", "w"))
sh("timeout 30 sh -c 'until [ $(pgrep -cx tail) = 8 ]; do sleep 0.1; done'")
for pause, outage in (4, 16), (8, 8):
    time.sleep(pause)
    cut_launcher()
    time.sleep(outage)
    heal_launcher()
time.sleep(6)
left = int(sh("pgrep -cx -r D,R,S tail || true"))
(holds if left == 8 else bug)(f"{left} of 8 ranks are left")
END
