#!/usr/bin/env bash
# F7, F12, K1: a model-made test. Six hosts save in memory. Rank 0 is cut off from the other ranks, but reaches the keeper.
# As it loses them, ranks 1 and 4 are paused for SPAN seconds (control: they are not). Only rank 0 may be retired.
# So that it is the first to notice, the cut begins one way.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
span = float(os.environ.get("SPAN", "2.5"))
job = Job(6, folder=True)
job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
job.hosts[0].drop(job.hosts[1:])
sleep(0.7)
partition(job.hosts[:1] + job.keeper_hosts, job.hosts[1:] + job.keeper_hosts)
need(until(lambda: said(ranks[0], "lost rank"), 12), "the cut was not noticed")
paused = [] if CONTROL else [ranks[1], ranks[4]]
for rank in paused: rank.stop()
sleep(span)
for rank in paused: rank.resume()
answers = together(ranks, "view")
retired = [n for n, answer in enumerate(answers) if answer.startswith("replaced")]
restored = together([rank for rank, answer in zip(ranks, answers) if answer.startswith("ok")], "restore")[0]
if retired != [0] or restored != "ok 1":
    bug(f"one cut host and a pause of {span} s retired ranks {retired}, and restore gave {restored}")
holds("only rank 0 was retired, and the others restored step 1")
END
