#!/usr/bin/env bash
# K1: a model-made test. Four ranks post the save of step 3 while that of step 2 is under way (control: they do not). Rank 0,
# whose link is slow, is the last to get its copy. It cannot reach ranks 1 and 3 for its last seconds, and is then killed.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build last_copy_makes_close_late/rank
scenario <<'END'
job = Job(4, folder=True)
job.keeper()
ranks = job.start()
for call in ("restore", "save 1"): must(ranks, call)
link = job.hosts[0].name
def sent(): return int(sh(f"tc -s qdisc show dev {link}").split("Sent ")[1].split()[0])
def commits(): return sh("grep -rao 'LFCKPT1 saved' job | wc -l")
before = commits()
sh(f"tc qdisc add dev {link} root tbf rate 10mbit burst 64k latency 2s")
saves = [rank.post(f"save 2 {3_000_000 if n == 2 else 8}") for n, rank in enumerate(ranks)]
if not CONTROL: saves = [rank.post("save 3") for rank in ranks]
need(until(lambda: sent() > 1_500_000, 20), "no copy travels")
for n in (1, 3): job.hosts[n].drop([job.hosts[0]])
need(until(lambda: commits() != before, 10), "rank 0 did not commit")
ranks[0].kill()
for rank, key in zip(ranks[1:], saves[1:]): need(rank.result(key, 30) != "pending", "a save did not end")
answers = together(ranks[1:], "restore", 40)
if set(answers) not in ({"ok 1"}, {"ok 2"}):
    bug(f"after the loss of one host, restore gave {answers[0]}")
holds(f"restore gave {answers[0]}")
END
