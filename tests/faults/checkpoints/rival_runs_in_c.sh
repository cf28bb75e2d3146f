#!/usr/bin/env bash
# K1, K3. Three runs of a C program share a folder for 45 s, while ranks and whole runs are killed, paused and started.
# No step may be confirmed to two runs, no restore go behind a confirmed step, and no two digests of a step differ.
# Heavy: a random load
source "$(dirname "$0")/../harness/disks.sh"
build ../launcher/wave -O2 -lm
steps <<'END'
import contextlib, random, re, signal, subprocess
from pathlib import Path

dice = random.Random(os.environ.get("SEED", "1"))
os.environ.update(WAVE_ROWS="4", WAVE_WIDTH="256", WAVE_SAVE="1", WAVE_STEPS="1000000", WAVE_FOLDER="run")
logs: list[Path] = []

def start() -> subprocess.Popen[bytes]:
    logs.append(Path(f"run{len(logs)}"))
    with logs[-1].open("w") as log:
        command = f"landfall run -n {dice.randint(2, 5)} --min-ranks 1 {dice.choice(['--restart', ''])} -- ./wave"
        return subprocess.Popen(command.split(), stdout=log, stderr=log)

def send(pids: list[int], how: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, how)

def ranks_of(job: subprocess.Popen[bytes]) -> list[int]:
    return [int(pid) for pid in subprocess.getoutput(f"pgrep -P {job.pid} -x wave").split()]

jobs = [start() for _ in range(3)]
while time.monotonic() < BEGAN + 45:
    time.sleep(dice.uniform(0, 0.3))
    slot, fault = dice.randrange(3), dice.randrange(3)
    ranks = ranks_of(jobs[slot])
    if CONTROL:
        continue
    if fault == 0 or not ranks:
        send([jobs[slot].pid, *ranks], signal.SIGKILL)
        jobs[slot].wait()
        jobs[slot] = start()
    elif fault == 1:
        send([dice.choice(ranks)], signal.SIGKILL)
    else:
        send(ranks[:1], signal.SIGSTOP)
        threading.Timer(dice.uniform(0, 1), send, [ranks[:1], signal.SIGCONT]).start()

texts = [log.read_text() for log in logs]
saves: dict[int, tuple[float, int]] = {}
for run, text in enumerate(texts):
    for when, step in re.findall(r"([\d.]+) pid \d+ saved (\d+)\n", text):
        if saves.setdefault(int(step), (float(when), run))[1] != run:
            bug(f"step {step} was confirmed to two runs")
digests: dict[str, str] = {}
restores = 0
for text in texts:
    began = {}
    for when, pid, step in re.findall(r"([\d.]+) pid (\d+) (?:view \d+|restored state [01] step (\d+))", text):
        if not step:
            began[pid] = float(when)
        elif any(at < began[pid] and saved > int(step) for saved, (at, _) in saves.items()):
            bug(f"step {step} was restored, behind a confirmed one")
        restores += bool(step)
    for step, digest in re.findall(r"step (\d+) digest (\w+)\n", text):
        if digests.setdefault(step, digest) != digest:
            bug(f"two digests of step {step} differ")
    if wrong := re.search(r".*(BUG|terminate called|damaged|is missing|is gone: another).*", text):
        bug(wrong[0])
need(len(saves) > 100, "too few saves")
holds(f"{len(logs)} runs made {len(saves)} saves, and their ranks {restores} restores")
END
