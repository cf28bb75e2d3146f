#!/usr/bin/env bash
# V6, F7: a model-made test. Ranks 0 and 1 are cut off from ranks 2 to 4, and all reach the keeper. Ranks 2 and 3 are paused for 4.5 s
# from 4.5 s after the cut (control: only rank 2 is). Ranks 2 to 4 must go on.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
job = Job(5, folder=True)
job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
partition([*ranks[:2], *job.keeper_hosts], [*ranks[2:], *job.keeper_hosts])
paused = ranks[2 : 3 if CONTROL else 4]
sleep(4.5)
for rank in paused: rank.stop()
sleep(4.5)
for rank in paused: rank.resume()
sleep(5)
members = [n for n, answer in enumerate(together(ranks, "view", 40)) if answer.startswith("ok")]
need(members, "no view came")
if members != [2, 3, 4]: bug(f"the job went on with ranks {members}")
holds("ranks 2 to 4 went on")
END
