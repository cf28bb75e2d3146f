#!/usr/bin/env bash
# A model-made test of "status 0 means that the work was done", with the manual's `run --hosts --restart -- landfall replay`.
# The ssh connection to rank 0's host goes dead shortly before the end, as when a firewall forgets it. No process is
# killed. The job must print its report, or fail. CONTROL: the connection stays.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 4 1000
steps ssh_hosts <<'END'
import shutil
make_hosts()
Path("hosts").write_text("".join(f"{address(host)}\n" for host in HOSTS))
replay = f"{shutil.which('landfall')} replay graph.csv --json --workers 1"
job = subprocess.Popen(f"exec landfall run --hosts hosts --restart -- {replay} >report 2>log", shell=True)
sh("timeout 30 sh -c 'until grep -qs view.1 log; do sleep 0.02; done'")
if not CONTROL:
    chain = "add table ip cut; add chain ip cut i { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip cut i ip saddr {address(0)} tcp sport 22 drop'")
status = job.wait(90)
has_report = "digest" in Path("report").read_text()
if status == 0 and not has_report:
    bug("status 0 and no report: " + Path("log").read_text().splitlines()[-1])
holds(f"status {status}, and the report is {'there' if has_report else 'missing'}")
END
