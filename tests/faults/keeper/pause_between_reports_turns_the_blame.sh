#!/usr/bin/env bash
# V6, F7: a model-made test. A job has 500 ranks (RANKS), so each reports every 2.5 s. Rank 1 is paused for 2.7 s (PAUSE) just after
# a report (control: it is not). 0.2 s before it wakes, rank 0 is cut off from all others. All reach the keeper. Only rank 0 must go.
# Rare: the pause must fit between two reports, and the cut must come in its last 0.3 s.
# Heavy: it starts 500 ranks.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
import resource, socket

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
size, pause = int(os.environ.get("RANKS", 500)), float(os.environ.get("PAUSE", 2.7))
job = Job(3, folder=True, LANDFALL_JOIN_TIMEOUT="90s")
job.rank_env["LANDFALL_SIZE"] = str(size)
job.keeper()
ranks = [job.rank(n, job.hosts[min(n, 2)]) for n in range(size)]
need(all_ok(rank.result("joined", 90) for rank in ranks), "the ranks did not join")

def ask(call, seconds):
    keys, end = [rank.post(call) for rank in ranks], time.monotonic() + seconds
    return [rank.result(key, end - time.monotonic()) for rank, key in zip(ranks, keys)]

for call in ("view", "barrier"): need(all_ok(ask(call, 40)), f"`{call}` failed while setting up")
sleep(10)  # Silences from the start must be forgotten.
for rank in ranks: rank.post("wait")
receive = ranks[0].post("receive 1 5")
with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as link:
    link.bind((job.hosts[1].name, 3))
    link.settimeout(20)
    keepers_port = socket.inet_aton(job.keeper_hosts[0].address), (7100).to_bytes(2, "big")
    while not ((packet := link.recv(99))[16:20], packet[22:24]) == keepers_port: pass
sleep(0.05)
if not CONTROL: ranks[1].stop()
waking = threading.Timer(pause, ranks[1].resume)
waking.start()
sleep(pause - 0.3)
job.hosts[0].drop(job.hosts[1:])
for host in job.hosts[1:]: host.drop(job.hosts[:1])
began = time.monotonic()
waking.join()
ranks[0].result(receive, 15)
note(f"rank 0 lost rank 1 {time.monotonic() - began:.1f} s after the cut")
answers = ask("view", 60)
out = {n: answer[:30] for n, answer in enumerate(answers) if not answer.startswith("ok")}
need(len(out) < size, f"no view came: {answers[2]}")
if set(out) - {0}: bug(f"the job went on without {out}")
holds(f"the job went on without {out}, after {time.monotonic() - began:.1f} s")
END
