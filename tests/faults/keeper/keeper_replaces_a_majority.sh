#!/usr/bin/env bash
# Ranks 2, 3 and 4 of five are behind a cut. The job has a keeper, and views. Neither a restart nor a command may
# end all three, even one at a time, while they go on. Once they are said to be dead, their replacements join.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
scenario <<'END'
job = Job(5, folder=True)
spares = [Host() for _ in range(3)]
job.keeper()
ranks = job.start()
must(ranks, "view")
old = ranks[2:]
def entries():
    return sorted(name for name in os.listdir("job") if name.startswith("log-"))
before = entries()
partition(ranks[:2] + spares + job.keeper_hosts, old)
def restart(**env):
    new = [job.rank(rank, host, LANDFALL_RESTARTED=1, **env) for rank, host in zip((2, 3, 4), spares)]
    return [rank.result("joined", 40) for rank in new]
refusals = restart(LANDFALL_JOIN_TIMEOUT=10)
refusals += [job.landfall(spares[0], "retire", "--ranks", which).stderr for which in ("2-4", "4")]
if entries() != before or not all("only a majority" in text and "--dead" in text for text in refusals):
    bug(f"the log went from {len(before)} entries to {len(entries())}, with the answers {[text[:60] for text in refusals]}")
keys = old[0].post("send 4 1"), old[2].post("receive 2 1")
if [old[0].result(keys[0], 15), old[2].result(keys[1], 15)] != ["ok", "ok"]:
    bug("the larger side has stopped")
for rank in old:
    rank.kill()
word = ("retire", "--ranks", "2-4", "--dead")
if "--last-commit none" not in job.landfall(spares[0], *word).stderr:
    bug("a majority could have had a keeper of its own, and the command did not ask how far it got")
if job.landfall(spares[0], *word, "--last-commit", "none").returncode != 0:
    bug("`retire --dead --last-commit` was refused")
joined = restart()
if not all_ok(joined):
    bug(f"the replacements of the dead did not join: {joined}")
holds("the three were replaced only once they were said to be dead")
END
