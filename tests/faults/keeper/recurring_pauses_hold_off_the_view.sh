#!/usr/bin/env bash
# V6, V7, F7: a model-made test. Ranks 0 and 1 are cut off from ranks 2 to 4, and all reach the keeper. The whole job is paused for
# 2 s (PAUSE) in every 6 s (PERIOD). Ranks 2 to 4 must get a view within 25 s (WAIT). CONTROL=1: there are no pauses.
# PAUSED=0,2: those ranks are paused in turn instead, each once in a period. PAUSED=keeper: only the keeper is.
# PHASE: the seconds from the cut to the first pause.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
pause, period, wait = (float(os.environ.get(*each)) for each in (("PAUSE", 2), ("PERIOD", 6), ("WAIT", 25)))
job = Job(5, folder=True)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
named = {"keeper": [keeper], "all": [keeper, *ranks], **{str(n): [rank] for n, rank in enumerate(ranks)}}
paused = [named[name] for name in os.environ.get("PAUSED", "all").split(",")]
is_over = threading.Event()

def pause_in_turn():
    sleep(float(os.environ.get("PHASE", 0)))
    for group in itertools.cycle(paused):
        for process in group: process.stop()
        sleep(pause)
        for process in group: process.resume()
        if is_over.wait(period / len(paused) - pause): return

partition([*ranks[:2], *job.keeper_hosts], [*ranks[2:], *job.keeper_hosts])
began = time.monotonic()
if not CONTROL: threading.Thread(target=pause_in_turn, daemon=True).start()
need(not all_ok(together(ranks, "barrier", 25)), "the cut failed nothing")
keys = [rank.post("view") for rank in ranks]
answer = ranks[4].result(keys[4], began + wait - time.monotonic())
is_over.set()
answers = [rank.result(key, 20)[:40] for rank, key in zip(ranks, keys)] if answer == "pending" else answer
took = time.monotonic() - began
if answer == "pending": bug(f"no view came in {wait:.0f} s. With the pauses over, after {took:.1f} s: {answers}")
if answer.split()[:3:2] != ["ok", "2,3,4"]: bug(f"after {took:.1f} s, the ranks got {[rank.result(key, 8)[:10] for rank, key in zip(ranks, keys)]}")
holds(f"after {took:.1f} s, rank 4 got {answer}")
END
