#!/usr/bin/env bash
# A model-made test of V1, V5 and V11. Ranks take views and commit, while two keepers are paused, restarted and cut off, and ranks
# crash and are restarted. SEED and SECONDS_OF_FAULTS choose the run. Once all is healed, the job must commit again.
# Heavy: it is a search, whose runs differ.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import os, random, threading, time
draw = random.Random(int(os.environ.get("SEED", 1)))
size = draw.choice([3, 4, 5])
job = Job(size, keepers=2, LANDFALL_PEER_TIMEOUT="2s", LANDFALL_JOIN_TIMEOUT="15s")
places = [draw.choice([job.hosts[0], job.keeper_hosts[0]]), job.keeper_hosts[1]]
job.env["LANDFALL_KEEPER"] = ",".join(f"{host.address}:7100" for host in places)
keepers = [job.keeper(host) for host in places]
ranks = job.start()
views, commits, last, numbers = [], [], {}, iter(range(1, 10**9))
def work(rank: int) -> None:
    while True:
        process = ranks[rank]
        while process.result("joined", 30).startswith("ok") and process.status() is None:
            last[rank] = "asking"
            last[rank] = view = process.do("view", 100)
            if view.startswith("replaced"):
                break
            if view.startswith("ok"):
                views.append(view.split()[1:])
                ended = process.post("wait")
                while process.result(ended, 0.2) == "pending" or len(view.split()[2]) == 1 and random.random() < 0.7:
                    if view.split()[2][0] == str(rank) and process.do(f"commit {(number := next(numbers))}", 100) == "ok":
                        commits.append((int(view.split()[1]), number, time.monotonic()))
            sleep(0.1)
        process.kill()
        sleep(0.5)
        ranks[rank] = job.rank(rank, LANDFALL_RESTARTED=1)
for rank in range(size):
    threading.Thread(target=work, args=(rank,), daemon=True).start()
end = time.monotonic() + float(os.environ.get("SECONDS_OF_FAULTS", 30))
while time.monotonic() < end:
    fault, which = draw.randrange(7), draw.randrange(2)
    if fault == 0:
        draw.choice(ranks).kill()
    elif fault == 1:
        keepers[which].kill()
        keepers[which] = job.keeper(places[which])
    elif fault == 2:
        note(f"stop {keepers[which].name}")
        keepers[which].stop()
    elif fault == 3:
        partition([host for host in hosts if host is not places[which]])
    elif fault == 4:
        side = draw.sample(hosts, draw.randrange(1, len(hosts)))
        partition(side, [host for host in hosts if host not in side])
    else:
        partition()
        for keeper in keepers:
            keeper.resume()
    sleep(draw.uniform(0.1, 6))
partition()
for keeper in keepers:
    keeper.resume()
healed = time.monotonic()
has_gone_on = until(lambda: commits and commits[-1][2] > healed + 1, 25)
for view in list(views):
    if any(other[0] == view[0] and other != view for other in views):
        bug(f"view {view[0]} was given out twice")
    if any(made_in < int(view[0]) and number > int(view[2].replace("none", "0")) for made_in, number, _ in commits):
        bug(f"view {view} lacks a commit")
if not has_gone_on:
    if not any(each.answers.get("joined", "").startswith("ok") for each in ranks):
        holds("every rank was killed or retired, so the job has ended")
    bug(f"no commit once all was healed: {views[-1:]} {[(each.answers.get('joined', '-')[:9], each.lines[-1:] and each.lines[-1][:60]) for each in ranks]}")
holds(f"{views[-1][0]} views and {len(commits)} commits")
END
