#!/usr/bin/env bash
# V6, V7. Of 512 ranks, the last is cut off from the others and asks for the next view, while they still compute. The keeper is down
# meanwhile, and is started again. Only that one rank may be retired. CONTROL=1: the keeper stays up. RANKS sets another size.
# Heavy: 512 ranks.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build closed_ranks_stall_new_keeper/rank
ulimit -n "$(ulimit -Hn)"
scenario <<'END'
size = int(os.environ.get("RANKS", 512))
job = Job(2, folder=True, LANDFALL_LOG_LEVEL="error")
job.rank_env["LANDFALL_SIZE"] = str(size)
keeper = job.keeper()
ranks = [job.rank(rank, job.hosts[rank == size - 1]) for rank in range(size)]
many, last = ranks[:-1], ranks[-1]
need(all_ok([rank.result("joined", 40) for rank in ranks]), "the ranks did not join")
need(len(must(ranks, "view", 30)[0].split(",")) == size, "the first view lacks ranks")
sleep(3)
if not CONTROL:
    keeper.kill()
partition([many[0]] + job.keeper_hosts, [last] + job.keeper_hosts)
last.do("wait", 12)
sleep(3)
last.post("view")
sleep(1)
if not CONTROL:
    job.keeper()
sleep(12)
views = together(many, "view", 30)
retired = sum(view.startswith("replaced") for view in views)
if retired:
    bug(f"one rank of {size} was cut off, and {retired} of the healthy ones were retired")
need(all_ok(views), f"the job did not go on: {set(view[:60] for view in views)}")
holds(f"the job went on with {len(views[0].split(','))} ranks of {size}")
END
