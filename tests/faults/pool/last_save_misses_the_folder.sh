#!/usr/bin/env bash
# A job with both levels gets SIGTERM on one host, and on all the others during the save that answers it, which goes only to memory.
# The job must not end before the folder has that work, and must leave its status.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
levels = f"WAVE_SAVE=10 WAVE_FOLDER={folder}/saves WAVE_FOLDER_EVERY_MS=3600000"
solver = SOLVER.replace("ROWS=4 WAVE_WIDTH=256", "ROWS=64 WAVE_WIDTH=2048").replace("WAVE_SAVE=9999", levels)


def last_save() -> int:
    return max(map(int, re.findall(r"step (\d+) digest", text())))


make_pool(6, listed=6)
sh(f"landfall run --detach --job-dir job --hosts hosts --min-ranks 2 -- {solver}")
job = launch("landfall attach job")
expect(lambda: "took 12" in text(), "work after the first save")
agents = [agent_of(host) for host in range(6)]
before = last_save()
os.kill(agents.pop(), signal.SIGTERM)
expect(lambda: last_save() > before, "the save that answers the first notice")
step = last_save()
time.sleep(0.02)  # The members agree on their notices first.
for pid in agents:
    os.kill(pid, signal.SIGTERM)
expect(lambda: job.poll() is not None, "the job's end")
restored = int(sh(f"LANDFALL_SIZE=1 {solver} | grep -m 1 restored").split()[7])
if job.returncode == 0 or restored < step:
    bug(f"the job gave {job.returncode}, and the folder has step {restored} and not {step}: {said()}")
if "cannot tell" in text():
    bug(f"the job has left no status: {said()}")
holds(f"the folder has step {restored}")
END
