#!/usr/bin/env bash
# V6, F7, K1: a model-made test. Three hosts save in memory. Rank 1 is paused for 3.5 s (PAUSE), and 0.5 s before it wakes,
# rank 0 is cut off from the other two. All reach the keeper. Ranks 1 and 2 must go on. CONTROL=1: there is no pause.
# RANKS and CUT: how many hosts there are, and are cut off. PAUSED: the paused rank.
# BUSY=1: the ranks compute for 11 s before they ask for a view.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
from concurrent.futures import ThreadPoolExecutor

size, pause = int(os.environ.get("RANKS", "3")), float(os.environ.get("PAUSE", "3.5"))
cut = int(os.environ.get("CUT", "1"))
paused = int(os.environ.get("PAUSED", cut))
job = Job(size, folder=True)
job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
if not CONTROL: ranks[paused].stop()
waking = threading.Timer(pause, ranks[paused].resume)
waking.start()
sleep(pause - 0.5)
partition([*ranks[:cut], *job.keeper_hosts], [*ranks[cut:], *job.keeper_hosts])
waking.join()

def regroup(rank):
    sleep(11) if os.environ.get("BUSY") else rank.do("save 2", 20)
    return rank.do("view", 40)

members = list(range(size))
for _ in range(2):  # The first view may come before all losses are known.
    answers = list(ThreadPoolExecutor(size).map(regroup, [ranks[n] for n in members]))
    note(f"view: {answers}")
    members = [n for n, answer in zip(members, answers) if answer.startswith("ok")]
    need(members, "no view came")
    restored = together([ranks[n] for n in members], "restore")[0]
    if not restored.startswith(("peer_lost", "revoked")): break
if members != list(range(cut, size)) or (cut == 1 and restored != "ok 1"):
    bug(f"the job went on with ranks {members}, and restore gave {restored}")
holds(f"ranks {members} went on")
END
