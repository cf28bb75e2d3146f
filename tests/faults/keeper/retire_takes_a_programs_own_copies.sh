#!/usr/bin/env bash
# A model-made test. Six hosts keep their own copies, and use `View::commit`. `landfall retire` cannot know where those are, so it must
# not take two running hosts between two commits. It must take one after each commit.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(6, folder=True)
job.keeper()
ranks = job.start()
for call in ("view", "commit 1"): must(ranks, call)

def retire(*words): return job.landfall(job.keeper_hosts[0], "retire", "--ranks", *words)
def must_refuse(*words):
    done = retire(*words)
    if done.returncode == 0 or "may have the last copies" not in done.stderr: bug(f"retire {words} gave {done.returncode} {done.stderr.strip()}")

must_refuse("1,4")
must_refuse("1,4", "--dead")
if retire("1").returncode != 0: bug("one rank could not be retired")
del ranks[1]
must(ranks, "view")
must_refuse("4")
must(ranks, "commit 2")
if retire("4").returncode != 0: bug("rank 4 could not be retired after the next commit")
holds("each commit lost one host at most")
END
