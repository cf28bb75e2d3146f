#!/usr/bin/env bash
# K1, F7: a model-made test. Rank 0 of two is killed and restarted, and both get the next view. A firewall then resets all
# connections for at most 1 s (control: it drops their packets), and rank 1 closes meanwhile. Rank 0 must restore.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
job = Job(2, folder=True)
job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
ranks[0].kill()
ranks[0] = job.rank(0, LANDFALL_RESTARTED=1)
need(all_ok([ranks[0].result("joined", 20)]), "the replacement did not join")
must(ranks, "view")
action = "drop" if CONTROL else "meta l4proto tcp reject with tcp reset"
sh(" ".join(job.hosts[0].command("nft", "-f", "-")),
   f"table ip t {{ chain i {{ type filter hook input priority 0; ip saddr {job.hosts[1].address} {action}; }}; }}\n")
closing = ranks[1].post("close")
ranks[1].result(closing, 1)
partition()
need(all_ok([ranks[1].result(closing, 20)]), "rank 1 did not close")
must([ranks[0]], "view", 30)
answer = ranks[0].do("restore")
if answer != "ok 1":
    bug(f"rank 1 closed in a cut of 1 s, and restore gave {answer}")
holds("the checkpoint outlived a close in a short cut")
END
