#!/usr/bin/env bash
# A model-made test of running.md: "An outage of up to 26 s therefore ends no rank". The launcher's host, which has no rank, is
# cut off for 15 s as a script comes to its second `replay --checkpoint-dir`. CONTROL: no outage.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 4 100
two_stages
sed -i "s|landfall replay|$prefix/bin/landfall replay --checkpoint-dir run|" stages
touch hold
steps ssh_hosts <<'END'
make_hosts()
Path("hosts").write_text("".join(f"{address(host)}\n" for host in HOSTS))
job = subprocess.Popen("exec landfall run --hosts hosts -- ./stages >log 2>&1", shell=True)
sh("timeout 30 sh -c 'until grep -cs done.stage log | grep -qx 4; do sleep 0.02; done'")
if not CONTROL:
    cut_launcher()
Path("hold").unlink()
if not CONTROL:
    time.sleep(15)
    heal_launcher()
if status := job.wait(90):
    bug(f"the job gave {status}: " + sh("grep -m 1 -o 'landfall: [^(]*' log").strip())
holds("both stages ran")
END
