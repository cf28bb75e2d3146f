#!/usr/bin/env bash
# V6, F7, K1: a model-made test. Three hosts save in memory. Rank 0 is cut off from the other two, and all reach the keeper. The keeper
# is paused for 4.7 s from 0.5 s after the cut (control: it is not). Rank 1 is paused for 4.8 s from 4.3 s (AT) after the first save
# has failed. Ranks 1 and 2 must go on.
# FIRST=RANK:FROM:LENGTH,...: these pauses replace the keeper's. RANKS and CUT: how many hosts there are, and are cut off.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
from concurrent.futures import ThreadPoolExecutor

size, cut = int(os.environ.get("RANKS", 3)), int(os.environ.get("CUT", 1))
job = Job(size, folder=True)
keeper = job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
pauses = [] if CONTROL else os.environ.get("FIRST", "keeper:0.5:4.7").split(",")
partition([*ranks[:cut], *job.keeper_hosts], [*ranks[cut:], *job.keeper_hosts])
saves, timers = [rank.post("save 2") for rank in ranks], []
for who, begins, length in (each.split(":") for each in pauses):
    process = keeper if who == "keeper" else ranks[int(who)]
    timers += [threading.Timer(float(begins), process.stop), threading.Timer(float(begins) + float(length), process.resume)]
for timer in timers: timer.start()

def regroup(rank, save):
    rank.result(save, 20)
    return rank.do("view", 40)

views = ThreadPoolExecutor(size).map(regroup, ranks, saves)
need(until(lambda: any(save in rank.answers for rank, save in zip(ranks, saves)), 20), "no save failed")
sleep(float(os.environ.get("AT", 4.3)))
ranks[cut].stop()
sleep(float(os.environ.get("PAUSE", 4.8)))
ranks[cut].resume()
answers = list(views)
for timer in timers: timer.join()
note(f"view: {answers}")
members = [n for n, answer in enumerate(answers) if answer.startswith("ok")]
need(members, "no view came")
restored = together([ranks[n] for n in members], "restore")[0]
if members != list(range(cut, size)): bug(f"the job went on with ranks {members}, and restore gave {restored}")
holds(f"ranks {members} went on, and restore gave {restored}")
END
