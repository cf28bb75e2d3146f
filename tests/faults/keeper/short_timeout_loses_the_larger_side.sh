#!/usr/bin/env bash
# V6, F16. Ranks 2,3,4 are cut off from ranks 0,1, and all reach the keeper. Rank 4 has a peer_timeout of 2 s, and the
# rest 6 s. The larger side must go on. CONTROL=1: all have 6 s.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(5)
keeper = job.keeper()
ranks = [job.rank(rank, LANDFALL_PEER_TIMEOUT=2 if rank == 4 and not CONTROL else 6) for rank in range(5)]
need(all_ok([rank.result("joined", 20) for rank in ranks]), "the ranks did not join")
must(ranks, "view")
last = {}


def work(rank):
    """It asks for a view whenever one ends, until one has lasted for 15 s."""
    while rank.do("wait", 15) != "pending":
        last[rank] = rank.do("view", 30)
        if not last[rank].startswith("ok"):
            return


threads = [threading.Thread(target=work, args=(rank,)) for rank in ranks]
[thread.start() for thread in threads]
partition(ranks[:2] + [keeper], ranks[2:] + [keeper])
[thread.join() for thread in threads]
members = [last[rank].split()[2] if last.get(rank, "").startswith("ok") else last.get(rank, "nothing").split()[0] for rank in ranks]
text = f"the last views of ranks 0 to 4 were {members}"
holds(text) if members == ["replaced"] * 2 + ["2,3,4"] * 3 else bug(text)
END
