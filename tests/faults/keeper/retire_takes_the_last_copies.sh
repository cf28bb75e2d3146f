#!/usr/bin/env bash
# K1: a model-made test. Six hosts save in memory, so ranks 1 and 4 have the two copies of a part. `landfall retire` must not take both
# while they run: not at once, not on a false word, and not in turn, even when a spare has taken the first one's place.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build pause_before_a_cut_turns_the_blame/rank
scenario <<'END'
job = Job(6, folder=True)
job.keeper()
ranks = job.start()
for call in ("view", "restore", "save 1"): must(ranks, call)

def retire(*words): return job.landfall(job.keeper_hosts[0], "retire", "--ranks", *words)
def must_refuse(*words):
    done = retire(*words)
    if done.returncode == 0 or "would be lost" not in done.stderr: bug(f"retire {words} gave {done.returncode} {done.stderr.strip()}")
def must_restore():
    must(ranks, "view")
    if set(restored := together(ranks, "restore")) != {"ok 1"}: bug(f"restore gave {restored}")

must_refuse("1,4")
must_refuse("1,4", "--dead")
spare = job.rank(6, Host(), LANDFALL_SIZE=7, LANDFALL_SPARES=1)
if retire("1").returncode != 0: bug("one rank could not be retired")
ranks[1] = spare
need(all_ok([spare.result("joined", 20)]), "the spare did not join")
must_refuse("4")
must_restore()
if retire("4").returncode != 0: bug("rank 4 could not be retired after the restore")
del ranks[4]
must_restore()
holds("the checkpoint outlived both of its first holders")
END
