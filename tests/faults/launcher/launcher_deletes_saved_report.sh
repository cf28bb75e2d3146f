#!/usr/bin/env bash
# A model-made test of graphs.md: "The checkpoints are deleted only once the report has been written". The checkpoint folder is
# inside the job folder. The ssh connection to rank 0's host goes dead shortly before the end, so the report goes into the
# file `replay-report`. It must be somewhere afterwards, or the job must fail. CONTROL: the checkpoint folder is elsewhere.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 4 1000
steps ssh_hosts <<'END'
import shutil
make_hosts()
Path("hosts").write_text("".join(f"{address(host)}\n" for host in HOSTS))
saves = Path("saves" if CONTROL else "run/saves")
replay = f"{shutil.which('landfall')} replay graph.csv --json --workers 1 --checkpoint-dir {saves}"
job = subprocess.Popen(f"exec landfall run --hosts hosts --job-dir run -- {replay} >report 2>log", shell=True)
sh("timeout 30 sh -c 'until grep -qs view.1 log; do sleep 0.02; done'")
chain = "add table ip cut; add chain ip cut i { type filter hook input priority 0; }"
sh(f"nft '{chain}; add rule ip cut i ip saddr {address(0)} tcp sport 22 drop'")
status = job.wait(90)
if status == 0 and "digest" not in Path("report").read_text() and not list(saves.glob("*")):
    bug("status 0, no report and no checkpoint")
holds(f"status {status}, and the folder has {[file.name for file in saves.glob('*')]}")
END
