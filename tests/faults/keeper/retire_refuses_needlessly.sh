#!/usr/bin/env bash
# A model-made test. `landfall retire` needs no word for partners that have crashed, nor for stopped ones if the checkpoint is in a folder.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
for folder, harm in (("", Process.kill), (os.path.abspath("saves"), Process.stop)):
    job = Job(6, folder=bool(folder), LANDFALL_PEER_TIMEOUT=60, SAVES_FOLDER=folder)
    job.keeper(None, "--ignore-crashes")
    ranks = job.start()
    for call in ("view", "restore", "save 1"): must(ranks, call)
    for rank in (1, 4): harm(ranks[rank])
    done = job.landfall(job.keeper_hosts[0], "retire", "--ranks", "1,4")
    if done.returncode != 0: bug(f"after a {harm.__name__}, retire said: {done.stderr.strip()}")
holds("both pairs were retired")
END
