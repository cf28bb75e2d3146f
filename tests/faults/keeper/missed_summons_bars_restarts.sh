#!/usr/bin/env bash
# A model-made test of replacing.md, "any rank can be replaced", and of F7. Four ranks use no views. Their keeper starts
# late, while rank 3 is cut off for 4 s (control: it is not). Later the keeper is restarted on the same host. Rank 1 then
# crashes, and its restart must join. KEEP=1: the keeper is not restarted.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
job = Job(4, folder=True)
ranks = job.start()
if not CONTROL:
    ranks[3].host.drop(hosts)
    threading.Timer(4, ranks[3].host.drop, [[]]).start()
keeper = job.keeper()
sleep(4)
if not os.environ.get("KEEP"):
    keeper.kill()
    job.keeper()
    sleep(3)
ranks[1].kill()
answer = job.rank(1, LANDFALL_RESTARTED=1, LANDFALL_JOIN_TIMEOUT=os.environ.get("WAIT", "15s")).result("joined", 90)
if not answer.startswith("ok"):
    retire = job.landfall(job.keeper_hosts[0], "retire", "--ranks", "1")
    bug(f"the restart was refused, and `landfall retire` gave {retire.returncode}: {answer}")
holds("the restart joined")
END
