#!/usr/bin/env bash
# F7, K1: a model-made test. Four hosts save in memory, and then compute. Rank 0 is paused until the others have lost it,
# and wakes in time to stay a member (control: no first fault). After CALM seconds with no fault, ranks 1 and 3 (HARMED)
# are cut off for SPAN seconds, which must cost only time. FIRST=outage makes the first fault 10 s without any network.
# SECOND=pause makes the second a pause. ASKERS lists ranks that wait in `next_view` meanwhile.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
span, calm = float(os.environ.get("SPAN", "4.5")), float(os.environ.get("CALM", "6"))
job = Job(4, folder=True)
job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)
def unplug(some, seconds):
    sh("ip -batch -", "".join(f"link set {rank.host.name} nomaster\n" for rank in some))
    sleep(seconds)
    sh("ip -batch -", "".join(f"link set {rank.host.name} master net\n" for rank in some))
if not CONTROL and os.environ.get("FIRST") == "outage":
    unplug(ranks, 10)
elif not CONTROL:
    ranks[0].stop()
    need(until(lambda: all(said(rank, "lost rank 0") for rank in ranks[1:]), 12), "rank 0 was not lost")
    ranks[0].resume()
keys = {int(n): ranks[int(n)].post("view") for n in os.environ.get("ASKERS", "").split()}
sleep(calm)
need(not any(said(rank, "replaced|retired") for rank in ranks), "the first fault retired a rank")
harmed = [ranks[int(n)] for n in os.environ.get("HARMED", "1 3").split()]
began = time.monotonic()
if os.environ.get("SECOND") == "pause":
    for rank in harmed: rank.stop()
    sleep(span)
    for rank in harmed: rank.resume()
else:
    unplug(harmed, span)
lasted = time.monotonic() - began
need(lasted < 4.9, "the short fault lasted too long")
keys = [keys.get(n) or rank.post("view") for n, rank in enumerate(ranks)]
answers = [rank.result(key, 20) for rank, key in zip(ranks, keys)]
retired = [n for n, answer in enumerate(answers) if answer.startswith("replaced")]
restored = together([rank for rank, answer in zip(ranks, answers) if answer.startswith("ok")], "restore")[0]
if retired or restored != "ok 1":
    bug(f"a fault of {lasted:.1f} s retired ranks {retired}, and restore gave {restored}")
holds("all four stayed members, and restored step 1")
END
