#!/usr/bin/env bash
# F1: a model-made test. The keeper is down (control: it runs), and three saves in memory are pending when a member is
# killed. All must end within 10 s of that.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
job = Job(3, folder=True)
keeper = job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
if not CONTROL: keeper.kill()
keys = [[rank.post(f"save {step}") for rank in ranks][0] for step in (2, 3, 4)]
sleep(0.5)
ranks[2].kill()
killed, times = time.monotonic(), []
for key in keys:
    note(ranks[0].result(key, 15))
    times.append(round(time.monotonic() - killed, 1))
if times[-1] > 10:
    bug(f"the saves ended after {times} s")
holds(f"the last save took {times[-1]} s")
END
