"""inject_faults.py SEED SECONDS: a model-made test of one job of member.cpp under faults. It writes ./faults.

The seed picks the size, the settings and the faults. FAULTS, RANKS, TIMEOUT and member.cpp's variables override it.
"""

import glob
import os
import random
import signal
import struct
import sys
import threading
import time

from keeper_lab import Job, Process, hosts, partition, sh, until

SEED, SECONDS = int(sys.argv[1]), float(sys.argv[2])
dice = random.Random(SEED)
PROFILES = {
    "traps": "trap trap trap trap trap trapstop slow",
    "crashes": "kill trap trap close zombie regroup two slow",
    "keeper": "kill trap keeperkill keeperkill keeperpause keepercut regroup pause split",
    "network": "split link pause trapstop reset corrupt regroup slow",
    "hiccups": "reset corrupt slow slow link pause trapstop split keeperkill keeperpause",
    "shrinking": "shrink shrink shrink link reset keeperkill keeperpause regroup",
    "hosts": "hostkill hostkill hostpause exit exit kill close split link regroup keeperkill oldlog",
    "stalls": "hostpause hostpause pause link keeperpause keepercut keeperkill close",
    "exits": "exit exit exit reset corrupt regroup pause keeperkill",
    "all": "kill trap trapstop close zombie regroup two slow keeperkill keeperpause keepercut pause split link reset corrupt",
}
PROFILE = os.environ.get("PROFILE", list(PROFILES)[SEED % len(PROFILES)])
KINDS = os.environ.get("FAULTS", PROFILES[PROFILE]).split()
SIZE = int(os.environ.get("RANKS", dice.choice([3, 4, 5, 6])))
TIMEOUT = float(os.environ.get("TIMEOUT", "6" if PROFILE == "hiccups" else "2"))
AT_A_TIME = int(os.environ.get("AT_A_TIME", dice.choice([1, 2])))
SOLVER = int(os.environ.get("SOLVER", dice.random() < (0.5 if PROFILE == "traps" else 0.15)))
KEPT = os.environ.get("KEPT", dice.choice(["commits", "memory", "folder"]))
COMMON = {
    "SOLVER": SOLVER,
    "COMMITS": int(KEPT == "commits"),
    # Members that do not always wait for a commit or a save. That ends views, which no hiccup may do.
    "IMPATIENT": os.environ.get("IMPATIENT", int(SEED // 10 % 2 == 1 and PROFILE != "hiccups")),
    "BIG": dice.choice([1 << 20, 3 << 20, 6 << 20]),
    "FOLDER": os.path.abspath("saves") if KEPT == "folder" else "",
}
job = Job(SIZE, folder=dice.random() < 0.5, LANDFALL_PEER_TIMEOUT=TIMEOUT, LANDFALL_JOIN_TIMEOUT=20)
PER_HOST = int(os.environ.get("PER_HOST", "1"))
job.hosts = [job.hosts[rank // PER_HOST] for rank in range(SIZE)]
if os.environ.get("KEEPER_WITH_RANKS") == "1":
    job.keeper_hosts = job.hosts[:1]
if not job.folder:
    sh("cat >hosts", "".join(host.address + "\n" for host in job.hosts))
    job.env["LANDFALL_KEEPER"] = job.keeper_hosts[0].address + ":7100"
record = open("faults", "w", buffering=1)  # noqa: SIM115 It is written until the process ends.
lives: list["Life"] = []
current: dict[int, "Life"] = {}
births = threading.RLock()
network, keeping = threading.Lock(), threading.Lock()


def note(text: str) -> None:
    record.write(f"{time.monotonic_ns()} {text}\n")


class Life:
    def __init__(self, rank: int) -> None:
        with births:
            self.number, self.rank, self.is_doomed = len(lives) + 1, rank, False
            own = {
                "WORKERS": dice.choice([2, 3] if SOLVER else [1, 2, 3]),
                "AT_ONCE": 0 if SOLVER else dice.choice([0, 30, 100]),
                "COOPERATE": 0 if SOLVER and rank == 0 else dice.choice([0, 1]),
                "SPINNERS": 2 * (SOLVER and rank == 0),
                "LANDFALL_EARLY_BUDGET": dice.choice([64 << 20, 64 << 20, 100000, 0]),
                "LANDFALL_EAGER_BYTES": dice.choice([256 << 10, 256 << 10, 8192, 0]),
                "LANDFALL_MAX_SOCKETS": dice.choice([0, 0, 128]),
                "LANDFALL_PROGRESS_THREADS": dice.choice([2, 3, 5]),
                **COMMON,
            }
            env = {
                **{name: os.environ.get(name, value) for name, value in own.items()},
                "LIFE": self.number,
                "LANDFALL_RANK": rank,
                "LANDFALL_RESTARTED": int(rank in current),
            }
            with open(f"orders-{self.number}", "wb") as orders:
                orders.write(bytes(64))
            note(f"start life={self.number} rank={rank} host={rank // PER_HOST} # {env}")
            self.child = Process(
                f"life{self.number}",
                job.hosts[rank],
                ["./member"],
                {name: str(value) for name, value in {**job.env, **job.rank_env, **env}.items()},
            )
            lives.append(self)
            current[rank] = self
        threading.Thread(target=self.watch, daemon=True).start()

    def watch(self) -> None:
        status = self.child.process.wait()
        note(f"end life={self.number} status={status} doomed={int(self.is_doomed)}")

    def order(self, place: int, value: int) -> None:
        with open(f"orders-{self.number}", "r+b") as orders:
            os.pwrite(orders.fileno(), struct.pack("q", value), 8 * place)

    def is_over(self) -> bool:
        return self.child.process.returncode is not None

    def has_said(self, word: bytes, start: int = 0) -> bool:
        with open(f"life-{self.number}", "a+b") as lines:
            lines.seek(start)
            return word in lines.read(1 << 22)

    def kill(self) -> None:
        self.is_doomed = True
        self.child.process.kill()


def span() -> float:
    if PROFILE == "hiccups":
        return TIMEOUT * dice.choice([0.02, 0.06, 0.1, 0.3])
    return TIMEOUT * dice.choice([0.03, 0.2, 0.6, dice.uniform(1, 2.2), dice.uniform(1, 2.2), 3])


def revive() -> None:
    with births:
        for rank in range(SIZE):
            if current[rank].is_over():
                Life(rank)


def is_working() -> bool:
    marks = {
        life: os.path.getsize(f"life-{life.number}")
        for life in list(current.values())
        if life.has_said(b"")
    }
    time.sleep(1.5)
    return all(life.is_over() or life.has_said(b" saved\n", mark) for life, mark in marks.items())


def harm_rank(kind: str, life: Life) -> None:
    if kind in ("trap", "trapstop"):
        if SOLVER and dice.random() < 0.5:
            life = current[0]
        point = dice.choice(
            [1, 3, 3, 4, 5, 6, 7] if SOLVER else [1, 2, 2, 4, 5, 5, 6, 7, 8, 9, 10, 10, 11]
        )
        life.is_doomed |= kind == "trap"
        if kind == "trapstop":
            note(f"pause life={life.number}")
        life.order(2, signal.SIGKILL if kind == "trap" else signal.SIGSTOP)
        life.order(1, point)
        life.order(3, point in (8, 9) and PROFILE != "hiccups")
        until(life.is_over, 0.3 if kind == "trap" else span())
        life.order(1, 0)
        time.sleep(0.1)
    elif kind in ("kill", "two"):
        life.kill()
        if kind == "two" and SIZE > 3:
            time.sleep(dice.random() * 0.3)
            current[(life.rank + 1) % SIZE].kill()
        time.sleep(dice.choice([0.02, 0.3, span()]))
    elif kind == "exit":
        way = dice.choice([1, 2, 2, 3])
        if way != 3:
            note(f"exit_with_0 life={life.number}")
        life.order(6, way)
        life.order(1, dice.choice([1, 4, 5, 6, 7, 11]))
        until(life.is_over, 10)
    elif kind == "hostpause":
        beside = [each for each in lives if each.child.host is life.child.host]
        for each in beside:
            note(f"pause life={each.number}")
            each.child.stop()
        time.sleep(span())
        for each in beside:
            each.child.resume()
            note(f"resume life={each.number}")
    elif kind == "hostkill":
        with keeping, births:
            for each in lives:
                if each.child.host is life.child.host:
                    each.kill()
            if life.child.host in job.keeper_hosts:
                harm_keeper("keeperkill")
        time.sleep(dice.choice([0.02, 0.3, span()]))
    elif kind == "shrink":
        with keeping:
            life.kill()
            note(f"shrunk recovered={int(any(is_working() for _ in range(15)))}")
    elif kind == "close":
        life.order(0, 1)
        until(life.is_over, 10)
    elif kind == "regroup":
        life.order(3, 1)
    elif kind == "slow":
        current[0 if SOLVER else life.rank].order(4, dice.choice([1, 1, 4]))
    else:
        note(f"pause life={life.number}")
        life.child.stop()
        time.sleep(span())
        if kind == "zombie":
            Life(life.rank)
            time.sleep(dice.random() * 0.3)
    if kind in ("trapstop", "pause", "zombie"):
        life.child.resume()
        note(f"resume life={life.number}")


def harm_network(kind: str, rank: int) -> None:
    host, others = job.hosts[rank], [each for each in job.hosts if each is not job.hosts[rank]]
    if kind == "split":
        side = dice.sample(job.hosts, dice.randint(1, (SIZE // PER_HOST - 1) // 2))
        for life in lives:
            if life.child.host in side:
                note(f"cut life={life.number}")
        partition(
            side + dice.choice([[], job.keeper_hosts]), [each for each in hosts if each not in side]
        )
    elif kind == "keepercut":
        partition(job.hosts, job.keeper_hosts + dice.choice([[], [host]]))
    elif kind == "link":
        host.drop([dice.choice(others)])
    else:
        offset = dice.choice([dice.randrange(32, 100), dice.randrange(100, 1400)])
        what = (
            "reject with tcp reset"
            if kind == "reset"
            else f"tcp doff 8 meta length > {offset + 21} @th,{8 * offset},8 set 85"
        )
        sources = ",".join(each.address for each in others + job.keeper_hosts)
        sh(
            " ".join(host.command("nft", "-f", "-")),
            "table ip n { chain i { type filter hook input priority 0; "
            f"ip saddr {{ {sources} }} ip protocol tcp numgen random mod {dice.choice([20, 100, 500])} == 0 {what}; }}; }}\n",
        )
    time.sleep(TIMEOUT * 0.3 if kind in ("reset", "corrupt") else span())
    partition()


def harm_keeper(kind: str) -> None:
    global keeper
    if kind in ("keeperkill", "oldlog"):
        keeper.kill()
        if kind == "oldlog":
            KINDS.remove(kind)  # A second loss of entries is a known issue.
            entries = sorted(glob.glob("job/log-*[0-9]"), key=lambda name: (len(name), name))
            for entry in entries[dice.choice([0, len(entries) // 2, -1]) :]:
                note(f"lost # {entry}")
                os.remove(entry)
        time.sleep(span())
        keeper = job.keeper()
        time.sleep(1.5)
    else:
        keeper.stop()
        time.sleep(span())
        keeper.resume()


def harm(end: float) -> None:
    while time.monotonic() < end:
        kind, rank = dice.choice(KINDS), dice.randrange(SIZE)
        note(f"fault kind={kind} rank={rank}")
        if kind in ("split", "keepercut", "link", "reset", "corrupt"):
            with network:
                harm_network(kind, rank)
        elif kind.startswith("keeper") or kind == "oldlog":
            with keeping:
                harm_keeper(kind)
        elif kind != "none":
            harm_rank(kind, current[rank])
        note(f"healed kind={kind}")
        revive()
        time.sleep(dice.choice([0.02, 0.2, 0.5, 1]))


keeper = job.keeper()
for each_rank in range(SIZE):
    Life(each_rank)
if not until(lambda: all(life.has_said(b"number=1") for life in lives), 20):
    sys.exit(f"the job did not start: {lives[0].child.lines}")
note(
    f"job timeout={int(TIMEOUT * 1e9)} kept={KEPT} profile={PROFILE} # {PROFILE}, {SIZE} ranks, {KEPT}, solver={SOLVER}, folder={bool(job.folder)}, x{AT_A_TIME}"
)
time.sleep(0.5)
threads = [
    threading.Thread(target=harm, args=[time.monotonic() + SECONDS]) for _ in range(AT_A_TIME)
]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
has_recovered, deadline = False, time.monotonic() + 20 + 2 * TIMEOUT
while not has_recovered and time.monotonic() < deadline:
    for each_life in lives:
        each_life.child.resume()
    revive()
    has_recovered = is_working() and not any(life.is_over() for life in current.values())
note(f"over recovered={int(has_recovered)}")
for each_life in lives:
    each_life.order(0, 1)
until(lambda: all(life.is_over() for life in lives), 12)
time.sleep(0.1)
for name, lines in [
    ("keeper", keeper.lines),
    *((str(life.number), life.child.lines) for life in lives),
]:
    with open(f"log-{name}", "w") as log:
        log.write("\n".join(lines) + "\n")
os._exit(0)
