#!/usr/bin/env bash
# The job has five ranks on three hosts of two slots. The last host is drained, and added again by its line of the hosts file. That must
# not be refused. CONTROL: six ranks.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(3, 3)
sh("sed -i 's/$/ slots=2/' hosts")
job = launch(f"landfall run --hosts hosts -n {6 if CONTROL else 5} --min-ranks 2 --job-dir job -- {TELLER}")
need(take_steps(), "the job takes no steps")
succeed(begin("drain", [2]))
added = subprocess.run(["landfall", "add", "job", f"{address(2)} slots=2"], stderr=subprocess.PIPE, text=True)
if added.returncode != 0:
    bug(added.stderr.strip())
holds("the host is back")
END
