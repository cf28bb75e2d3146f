#!/usr/bin/env bash
# V1, V11 (second row of the table in keeper.md). The host of the keeper and rank 0 falls silent, and rank 3 dies. The operator says
# that 3 is dead. Rank 0 has gone on with it first, so the command must be refused, and name rank 0. CONTROL=1: rank 3 dies at the
# cut, which looks the same from this side. Either way, the job must go on once rank 0 is dead and the operator names it too.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, LANDFALL_PEER_TIMEOUT="2s")
job.env["LANDFALL_KEEPER"] = f"{job.hosts[0].address}:7100," + job.env["LANDFALL_KEEPER"]
job.keeper(job.hosts[0])
ranks = job.start()
must(ranks, "view")
must(ranks, "commit 1")
rest = ranks[1:3]
def go_on(some: list[Process]) -> bool:
    return any(all_ok(together(some, "view")) for _ in range(6))
partition(rest + job.keeper_hosts, ranks[::3] if not CONTROL else [])
need(CONTROL or go_on(ranks[::3]), "ranks 0 and 3 did not go on")
ranks[3].kill()
job.keeper()
need(any(all("hears too few" in view for view in together(rest, "view")) for _ in range(6)), "the second keeper was not found")
done = job.landfall(job.keeper_hosts[0], "retire", "--ranks", "3", "--dead", "--last-commit", "1")
if done.returncode == 0:
    bug("the command was accepted, although rank 0 may work on with the first keeper")
if "does not hear rank 0" not in done.stderr:
    bug(f"the refusal does not say which rank to check: {done.stderr}")
ranks[0].kill()
job.landfall(job.keeper_hosts[0], "retire", "--ranks", "0,3", "--dead", "--last-commit", "1")
if not go_on(rest):
    bug("the survivors get no view")
holds("the command named rank 0, and the job went on once that was declared dead too")
END
