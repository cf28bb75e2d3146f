#!/usr/bin/env bash
# K1, K2: a model-made test. Step 100 is saved in memory. The keeper is killed, and the save of step 200 fails (control: it
# is not tried). The job rolls back with a second `restore` in its view. No copy is lost, so that must not give
# `bad_checkpoint`, on which the manual lets a program start from its beginning.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
job = Job(3, folder=True, LANDFALL_PEER_TIMEOUT=2)
keeper = job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 100"): must(ranks, call)
keeper.kill()
if not CONTROL:
    need(together(ranks, "save 200")[0].startswith("save_skipped"), "the save did not fail")
answer = together(ranks, "restore", 30)[0]
if not answer.startswith("bad_checkpoint"):
    job.keeper()
    end = time.monotonic() + 40
    while (again := together(ranks, "restore", 30))[0].startswith("no_keeper") and time.monotonic() < end: pass
    if set(again) not in ({"ok 100"}, {"ok 200"}):
        bug(f"with the keeper back, restore gave {again}")
    holds(f"restore gave {answer[:80]}, and then {again[0]}")
job.keeper()
for call in ("save 1", "view"): must(ranks, call)
bug(f"with every copy whole, restore gave {answer[:56]}; after a new beginning it gave {must(ranks, 'restore')[0]}")
END
