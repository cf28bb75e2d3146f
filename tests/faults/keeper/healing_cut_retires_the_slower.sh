#!/usr/bin/env bash
# K1: a model-made test. The keeper and three ranks of seven are cut off from the rest, with the checkpoint in memory. The cut heals for
# one host, which makes a majority, and 2 s later for all. Nobody may be retired.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
job = Job(7, folder=True)
keeper = job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
near, far = [keeper, *ranks[:3]], ranks[3:]
partition(near, far)
views = [""] * len(ranks)
def ask(rank):
    while (view := ranks[rank].do("view", 60)).startswith("no_keeper"): pass
    views[rank] = view
for rank in range(len(ranks)): threading.Thread(target=ask, args=[rank], daemon=True).start()
sleep(20)
need(not any(views), f"a side did not wait for the other: {views}")
partition(near + far[:1], far)
sleep(2)
partition()
until(lambda: all(views), 40)
if set(views) != {"ok 7"}: bug(f"after the cut, the views were {[view[:20] for view in views]}")
if set(restored := together(ranks, "restore")) != {"ok 1"}: bug(f"restore gave {restored}")
holds("all seven went on from the checkpoint")
END
