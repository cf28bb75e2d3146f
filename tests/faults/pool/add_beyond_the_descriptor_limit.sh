#!/usr/bin/env bash
# A job on two hosts has a hard `ulimit -n` of 64. Adding 16 more must be refused with the number, and the job must go on.
# CONTROL: the limit is far higher, and they are added.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(18, 2)
limit = "" if CONTROL else "prlimit --nofile=64"
job = launch(f"{limit} landfall run --hosts hosts --min-ranks 2 --job-dir job -- {TELLER}")
need(take_steps(), "the job takes no steps")
more = [address(host) for host in range(2, 18)]
added = subprocess.run(["landfall", "add", "job", *more], stderr=subprocess.PIPE, text=True)
is_refused = added.returncode != 0 and re.search(r"ulimit -n.* needs \d+", added.stderr)
if not (added.returncode == 0 if CONTROL else is_refused):
    bug(f"`landfall add` gave {added.returncode}: {added.stderr.strip()}")
if not take_steps():
    bug("the job stands still")
holds(added.stderr.strip() or "they are added")
END
