#!/usr/bin/env bash
# A model-made test of running.md: "a final commit waits until what the ranks have written so far has reached the launcher".
# Rank 0 prints the first stage's result of 1.5 MB over a link of 1 Mbit/s, and its host loses power in the second stage. The
# launcher's output is a file. It must get that whole result. CONTROL: the link is fast.
source "$(dirname "$0")/../harness/hosts.sh"
build reporter
build program
echo 'LANDFALL_STAGE=one LINES=15000 ./reporter && LANDFALL_STAGE=two STEPS=60 ./program commits' >stages
steps ssh_hosts <<'END'
make_hosts()
Path("hosts").write_text("".join(f"{address(host)}\n" for host in HOSTS))
if not CONTROL:
    sh("ip netns exec h0 tc qdisc add dev eth0 root tbf rate 1mbit burst 5k limit 30k")
job = subprocess.Popen("exec landfall run --hosts hosts --min-ranks 2 -- sh stages >report 2>log", shell=True)
sh("timeout 90 sh -c 'until grep -qs view.1 report; do sleep 0.02; done'")
power_off(0)
status = job.wait(90)
lines = Path("report").read_text().count("result")
if lines < 15000:
    bug(f"status {status}, with {lines} of the first stage's 15000 lines")
holds(f"status {status}, with the whole result")
END
