#!/usr/bin/env bash
# A model-made test of replacing.md. In a job of two with one folder, rank 0 crashes and is restarted on another host. The keeper
# then starts. It hears every rank, so both must get a view, if need be on the word that the founder is dead.
# CONTROL=1: the restart is on the same host.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(2, folder=True, keepers=2, LANDFALL_PEER_TIMEOUT="2s")
ranks = job.start()
ranks[0].kill()
if not CONTROL:
    need(job.landfall(job.keeper_hosts[1], "retire", "--ranks", "0", "--dead").returncode == 0, "the rank was not retired")
ranks[0] = job.rank(0, None if CONTROL else job.keeper_hosts[1], LANDFALL_RESTARTED=1)
need(ranks[0].result("joined", 30).startswith("ok"), "the restart did not join")
job.keeper()
if not all_ok(together(ranks, "view", 30)):
    job.landfall(job.keeper_hosts[0], "retire", "--ranks", "0", "--dead", "--last-commit", "none")
    if not all_ok(views := together(ranks, "view", 30)):
        bug(f"no view came, and the word that the founder is dead ended its healthy replacement: {[view[:20] for view in views]}")
holds("both ranks got a view")
END
