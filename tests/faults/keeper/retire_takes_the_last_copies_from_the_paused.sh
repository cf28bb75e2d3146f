#!/usr/bin/env bash
# K1: a model-made test. Six hosts save in memory, and ranks 1 and 4, which have the two copies of a part, are stopped. They may only be
# paused, so `landfall retire` must take them on the operator's word alone. One stopped rank needs no such word.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
job = Job(6, folder=True, LANDFALL_PEER_TIMEOUT=60)
job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)

def retire(*words): return job.landfall(job.keeper_hosts[0], "retire", "--ranks", *words)
for rank in (0, 1, 4): ranks[rank].stop()
done = retire("1,4")
if done.returncode == 0 or "last copies" not in done.stderr: bug(f"without --dead, retire gave {done.returncode} {done.stderr.strip()}")
for rank in (1, 4): ranks[rank].resume()
if (done := retire("0")).returncode != 0: bug(f"for one stopped rank, retire gave {done.stderr.strip()}")
for rank in (1, 4): ranks[rank].stop()
if (done := retire("1,4", "--dead")).returncode != 0: bug(f"with --dead, retire gave {done.stderr.strip()}")
holds("it took the last copies only on the operator's word")
END
