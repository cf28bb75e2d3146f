"""harm_clerks.py SEED SECONDS: a model-made test of clerk.c under faults. It writes ./faults.

Each round harms at most one host, and then waits for a save. So no checkpoint may ever be lost.
"""

import glob
import os
import random
import signal
import sys
import time
from pathlib import Path

from keeper_lab import Job, Process, hosts, partition, sh, until

dice = random.Random(int(sys.argv[1]))


def setting(name: str, *choices: object) -> str:
    return os.environ.get(name, str(dice.choice(choices)))


HOSTS, PER_HOST = int(setting("HOSTS", 3, 4, 5)), int(setting("PER_HOST", 1, 2, 3, 4))
TIMEOUT, PATIENCE = float(setting("TIMEOUT", 3)), float(setting("PATIENCE", 45))
KEPT = setting("KEPT", "memory", "memory", "folder", "commits")
KINDS = setting("FAULTS", "none kill host pause cut deaf mute link keeper oldlog rerun").split()
SIZE = HOSTS * PER_HOST
job = Job(HOSTS, folder=setting("JOB_FOLDER", 0, 1) == "1", LANDFALL_PEER_TIMEOUT=TIMEOUT)
home = hosts[int(setting("KEEPER_HOST", 0, HOSTS))]
job.rank_env["LANDFALL_SIZE"] = str(SIZE)
if not job.folder:
    sh("cat >hosts", "".join(f"{host.address} slots={PER_HOST}\n" for host in job.hosts))
    job.env["LANDFALL_KEEPER"] = home.address + ":7100"
common = {
    "RUN": "1",
    "PARTS": str(0 if KEPT == "commits" else SIZE + 3),
    "FOLDER": os.path.abspath("saves") if KEPT == "folder" else "",
    "TILE": setting("TILE", 1 << 20, 4 << 20),
    "REST_US": setting("REST_US", 20000, 100000),
}
lives: list[Process] = []
current: dict[int, Process] = {}


def note(text: str) -> None:
    with open("faults", "a") as faults:
        faults.write(f"{time.monotonic()} {text}\n")


def start(rank: int) -> None:
    own = {
        "LIFE": len(lives) + 1,
        "LANDFALL_RANK": rank,
        "LANDFALL_RESTARTED": int(rank in current),
    }
    env = {**job.env, **job.rank_env, **common, **{name: str(own[name]) for name in own}}
    Path(f"life-{own['LIFE']}").touch()
    current[rank] = Process(f"life-{own['LIFE']}", hosts[rank // PER_HOST], ["./clerk"], env)
    lives.append(current[rank])


def saves_anew(seconds: float) -> bool:
    """Whether each running process gets a save confirmed that it posts from now on."""
    marks = {life: os.path.getsize(life.name) for life in current.values()}
    posted: set[str] = set()

    def has_saved(life: Process) -> bool:
        with open(life.name) as lines:
            lines.seek(marks[life])
            text = lines.read().rpartition("\n")[0]
        marks[life] += len(text)
        rows = [line.split() for line in text.split("\n") if line]
        posted.update(row[2] for row in rows if row[1:4:2] == ["post", "k"])
        return any(row[1:4:2] == ["done", "ok"] and row[2] in posted for row in rows)

    end = time.monotonic() + seconds
    while marks and time.monotonic() < end:
        time.sleep(0.1)
        for life in [each for each in marks if each.status() is not None or has_saved(each)]:
            del marks[life]
    return not marks


def start_rival() -> bool:
    """Suspends the job, and wakes it for a while once a second run has saved in its folder."""
    global keeper, home
    old = [keeper, *current.values()]
    note("fault pause all 10")
    for life in old:
        life.stop()
    current.clear()
    common["RUN"] = str(int(common["RUN"]) + 1)
    job.folder = job.rank_env["LANDFALL_JOB_DIR"] = os.path.abspath("job" + common["RUN"])
    os.mkdir(job.folder, 0o700)
    home = hosts[HOSTS if home is hosts[0] else 0]
    keeper = job.keeper(home)
    for rank in range(SIZE):
        start(rank)
    has_saved = saves_anew(PATIENCE)
    for life in old:
        life.resume()
    time.sleep(dice.random() * 2)
    for life in old:
        life.kill()
    return has_saved and saves_anew(PATIENCE)


def harm(kind: str) -> bool:
    global keeper
    if kind == "rival":  # It needs KEPT=folder and JOB_FOLDER=1.
        return start_rival()
    host = dice.choice(job.hosts)
    there = [life for life in current.values() if life.host is host]
    others = [each for each in hosts if each is not host]
    span = TIMEOUT * dice.choice([0.1, 0.5, dice.uniform(0.9, 2), 3])
    stayers = [
        current[n * PER_HOST + dice.randrange(PER_HOST)] for n in dice.sample(range(HOSTS), 3)
    ]
    share = float(setting("LEAVERS", 0, 0.3, 1))
    leavers = [life for life in current.values() if life not in stayers and dice.random() < share]
    note(f"fault {kind} {host.name} {span:.1f} leavers={len(leavers)}")
    if kind in ("pause", "cut", "deaf", "mute") and span > 0.6 * TIMEOUT:
        note("harmed " + " ".join(life.name for life in there))
    for life in leavers:
        life.process.send_signal(signal.SIGUSR1)
    time.sleep(dice.choice([0, 0.05, 0.2, 0.5]))
    if kind == "rerun" and KEPT == "folder":
        for life in [keeper, *lives]:
            life.kill()
        current.clear()
        common["RUN"] = str(int(common["RUN"]) + 1)
        job.env["LANDFALL_JOB_ID"] = "run-" + common["RUN"]
        sh("rm -rf job; mkdir -m 700 job")
        keeper = job.keeper(home)
    elif kind in ("kill", "host"):
        for life in there[: 1 if kind == "kill" else None]:
            life.process.kill()
    elif kind == "pause":
        for life in there:
            life.stop()
    if kind in ("keeper", "oldlog") or (kind == "host" and host is home):
        keeper.kill()
        entries = sorted(glob.glob("job/log-*[0-9]"), key=lambda name: (len(name), name))
        for entry in entries[dice.choice([0, len(entries) // 2, -1]) :] if kind == "oldlog" else []:
            os.remove(entry)
    if kind in ("cut", "deaf", "link"):
        host.drop([dice.choice(others)] if kind == "link" else others)
    for other in others if kind in ("cut", "mute") else []:
        other.drop([host])
    time.sleep(span)
    partition()
    for life in there:
        life.resume()
    if keeper.status() is not None:
        keeper = job.keeper(home)
    note("healed")
    if not until(lambda: all(life.status() is not None for life in leavers), PATIENCE):
        return False
    while True:
        for rank in range(SIZE):
            if rank not in current or current[rank].status() is not None:
                start(rank)
        if not saves_anew(PATIENCE) or any(life.status() == 3 for life in current.values()):
            return False
        if all(life.status() is None for life in current.values()):
            return True


note(f"job {TIMEOUT} {KEPT} {HOSTS}x{PER_HOST} keeper={home.name} folder={bool(job.folder)}")
keeper = job.keeper(home)
for each_rank in range(SIZE):
    start(each_rank)
works = saves_anew(10 * PATIENCE)
deadline = time.monotonic() + float(sys.argv[2])
while works and time.monotonic() < deadline:
    works = harm(dice.choice(KINDS))
note(f"over {int(works)}")
for each_life in lives:
    each_life.process.send_signal(signal.SIGUSR1)
until(lambda: all(life.status() is not None for life in lives), PATIENCE if works else 0)
Path("said").write_text("".join(f"{p.name} {line}\n" for p in [keeper, *lives] for line in p.lines))
for each_life in lives:
    note(f"status {each_life.name} {each_life.status()}")
os._exit(0)
