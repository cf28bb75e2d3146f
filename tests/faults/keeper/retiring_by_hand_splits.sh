#!/usr/bin/env bash
# V1, V6, V11. The keeper and ranks 0,1,2 are behind a cut, and go on. From the other side they look dead. The operator there
# starts a keeper, and retires them as its error advises. Only one side may go on. CONTROL=1: nobody is retired by hand.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(5, keepers=2)
old_host, new_host = job.keeper_hosts
job.keeper(old_host)
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
many, few = ranks[:3], ranks[3:]
partition(many + [old_host], few + [new_host])
together(ranks, "wait", 12)
job.keeper(new_host)
asked = [rank.post("view") for rank in few]
there = must(many, "view", 30)
must(many, "commit 2")
here = [rank.result(key, 30) for rank, key in zip(few, asked)]
note(f"ranks 3,4 are told: {here[0]}")
status = "not run"
if not CONTROL and not all_ok(here):
    retired = job.landfall(new_host, "retire", "--ranks", "0-2")
    status = f"gave {retired.returncode} and '{retired.stderr.strip()}'"
    here = together(few, "view", 25)
if any(view.startswith("ok") for view in here):
    commits = together(few, "commit 3") + together(many, "commit 4")
    bug(f"`landfall retire` {status}. Both sides went on: in view '{there[0][3:]}' and in view '{here[0][3:]}' (number, members, commit). "
        f"Their next commits: {commits[0][:20]}, {commits[-1][:20]}")
if "pending" in here:
    bug(f"next_view hangs: {here}")
holds(f"only the larger side went on. `landfall retire` {status}; the others got {here[0][:12]}")
END
