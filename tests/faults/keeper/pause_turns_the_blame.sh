#!/usr/bin/env bash
# V6, F7, K1: a model-made test. Three hosts save in memory. Rank 0 is cut off from the other two, and all reach the
# keeper. Rank 1 is paused for 4.5 s while the loss is reported (control: it is not). Ranks 1 and 2 must go on.
# RANKS=5: two hosts are cut off from three, of which one is paused.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
size = int(os.environ.get("RANKS", "3"))
half = size // 2
job = Job(size, folder=True)
job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
partition([*ranks[:half], *job.keeper_hosts], [*ranks[half:], *job.keeper_hosts])
sleep(6.5)
if not CONTROL:
    ranks[half].stop()
    threading.Timer(4.5, ranks[half].resume).start()
sleep(5)
answers = together(ranks, "view", 40)
members = [n for n, answer in enumerate(answers) if answer.startswith("ok")]
need(members, "no view came")
restored = together([ranks[n] for n in members], "restore")[0]
if members != list(range(half, size)) or restored != "ok 1":
    bug(f"the job went on with ranks {members}, and restore gave {restored}")
holds(f"ranks {members} went on, and restored step 1")
END
