#!/usr/bin/env bash
# K1, K3, V11. The keeper runs on rank 0's host, with a hosts file, and checkpoints go to a shared folder. The other hosts are suspended after
# step 2, so rank 0 goes on alone and confirms step 4. Its host is rebooted, the keeper and rank 0 are started again, and the two wake.
# The job must restore the confirmed step, or end so that a new one does. CONTROL=1: the keeper is not restarted, but only rank 0.
source "$(dirname "$0")/../harness/launched_keepers.sh"
build ../checkpoints/saver
scenario <<'END'
job = Job(3, keepers=0)
first = job.hosts[0]
job.env["LANDFALL_KEEPER"] = f"{first.address}:7100"
words = ["./saver", "folder=" + os.path.abspath("run"), "subject=survey 12", "parts=3"]
def saver(rank, **env):
    return Process(f"r{rank}", job.hosts[rank], words + ["to=4", "hold=hold"], {**job.env, **job.rank_env, "LANDFALL_RANK": str(rank), **env})
touch("hold.3", "hold.end")
job.keeper(first)
ranks = [saver(rank) for rank in range(3)]
need(all(says(rank, "waits before 3") for rank in ranks), f"nothing was saved: {ranks[0].lines[-3:]}")
partition(ranks[1:])
for rank in ranks[1:]:
    rank.stop()
says(ranks[0], "waits before 3 in view 2", 25)
os.remove("hold.3")
says(ranks[0], "waits before end", 5)
confirmed = "restored step " + said(ranks[0], "saved step")[-1].split()[-1]
sleep(1)
ranks[0].kill() if CONTROL else reboot(first)
partition()
if not CONTROL:
    job.keeper(first)
for rank in ranks[1:]:
    rank.lines.clear()
    rank.resume()
ranks[0] = saver(0, LANDFALL_RESTARTED="1")
def outcomes(): return [line for rank in ranks for line in said(rank, "restored|restore failed: bad_checkpoint")]
until(lambda: outcomes() or all(rank.status() is not None for rank in ranks), 40)
got = (outcomes() or [says(run("new job", first, "-n", "3", "--", *words), "restored|restore failed")])[0]
if got != confirmed:
    bug(f"step {confirmed.split()[-1]} was confirmed, and the folder has {sorted(name[:12] for name in os.listdir('run'))}. After the reboot, {got}")
holds(f"the job {got}")
END
