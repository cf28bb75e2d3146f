#!/usr/bin/env bash
# A model-made test of V4 and V11. The host of the keeper falls silent, while a second keeper runs at an address that all ranks
# have. All ask for a view, and must get it. CONTROL=1: the first keeper is killed, so that its host refuses calls.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import time
job = Job(3, keepers=2)
keeper = job.keeper()
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
job.keeper(job.keeper_hosts[1])
sleep(1.5)
if CONTROL:
    keeper.kill()
else:
    partition(job.hosts + job.keeper_hosts[1:])
began = time.monotonic()
views = together(ranks, "view")
took = time.monotonic() - began
if not all_ok(views):
    need(any(view.startswith("no_keeper") for view in views), f"another failure: {views}")
    bug(f"no_keeper after {took:.1f} s, although the second keeper answers. The next call: {together(ranks, 'view')[0][:30]}")
holds(f"the job went on after {took:.1f} s")
END
