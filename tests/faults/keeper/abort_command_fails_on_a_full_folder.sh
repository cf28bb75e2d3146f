#!/usr/bin/env bash
# A model-made test of V14. `landfall abort` must end the ranks although the disk of the job folder is full, or name that cause.
# CONTROL=1: the disk has room.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(2, folder=True)
sh("mount -t tmpfs -o size=1m,mode=700 none job")
job.keeper()
ranks = job.start()
must(ranks, "view")
if not CONTROL:
    sh("cat /dev/zero >job/filler; true")
said = job.landfall(job.keeper_hosts[0], "abort").stderr
if "No space left" not in said and not until(lambda: all(rank.status() for rank in ranks), 5):
    bug(f"the ranks run on, and the command said '{said[:80]}'")
holds("the ranks ended, or the command named the full disk")
END
