"""harm_diarists.py SEED: a model-made test of one short job of diarist.cpp, harmed on one host at a time."""

import contextlib
import functools
import glob
import os
import random
import signal
import sys
import threading
import time

from keeper_lab import Job, Process, hosts, partition, sh, until

dice = random.Random(int(sys.argv[1]))
MODE = os.environ.get("MODE", dice.choice(["launcher", "restarts", "restarts", "spares"]))
PER_HOST, HOSTS = dice.choice([(1, 2), (2, 2), (1, 3), (1, 4), (2, 3), (3, 4), (1, 12)])
SIZE, STEPS, TIMEOUT = PER_HOST * HOSTS, int(os.environ.get("STEPS", "20")), 2
SPARES, IN_FOLDER = 4 * (MODE == "spares"), dice.randrange(2)
KINDS = "kill kill kill kill pause pause pause reset corrupt regroup" + " rival" * IN_FOLDER
KINDS += " cut link keeperkill keeperpause oldlog hostkill" * (MODE != "launcher")
KINDS += " leave leave leave" * (MODE == "restarts")
KINDS += " massacre massacre" * (IN_FOLDER and MODE != "spares")
job = Job(
    SIZE,
    folder=MODE == "spares" or dice.random() < 0.5,
    LANDFALL_PEER_TIMEOUT=TIMEOUT,
    LANDFALL_JOIN_TIMEOUT=15,
)
job.hosts = [job.hosts[rank // PER_HOST] for rank in range(SIZE)]
if not job.folder:
    sh("cat >hosts", "".join(host.address + "\n" for host in job.hosts))
if dice.random() < 0.5:
    job.keeper_hosts = job.hosts[:1]
    if not job.folder:
        job.env["LANDFALL_KEEPER"] = job.hosts[0].address + ":7100"
record = open("faults", "w", buffering=1)  # noqa: SIM115 It is written until the process ends.
children: list[Process] = []
LASTING = os.environ.get("LASTING", dice.choice("011"))
COMMON = {
    "PARTS": dice.choice(["1", "7", "7", "2500"]),
    "LASTING": LASTING,
    "STEPS": str(STEPS),
    "IN_FOLDER": str(IN_FOLDER),
    "LANDFALL_PEER_TIMEOUT": str(TIMEOUT),
}


def note(text: str) -> None:
    record.write(f"{time.monotonic():.6f} {text}\n")


def settings() -> dict[str, str]:
    return {
        **COMMON,
        "LANDFALL_EARLY_BUDGET": dice.choice(["64M", "64M", "100000", "0"]),
        "LANDFALL_EAGER_BYTES": dice.choice(["256K", "256K", "8192", "0"]),
        "LANDFALL_MAX_SOCKETS": dice.choice(["0", "48"]),
        "LANDFALL_PROGRESS_THREADS": dice.choice(["2", "3"]),
    }


def start(rank: int, restarted: int = 0) -> None:
    own = {
        "LANDFALL_RANK": rank,
        "LANDFALL_RESTARTED": restarted,
        "LANDFALL_SIZE": SIZE + SPARES,
        "LANDFALL_SPARES": SPARES,
    }
    env = {**job.env, **job.rank_env, **settings(), **{k: str(v) for k, v in own.items()}}
    children.append(Process(f"r{rank}", job.hosts[rank % SIZE], ["./diarist"], env))


def launch(run: int, size: int, options: str = "") -> None:
    words = f"landfall run -n {size} {options} -- ./diarist".split()
    children.append(Process(f"launcher{run}", job.hosts[0], words, {**settings(), "RUN": str(run)}))


def diaries() -> list[str]:
    texts = []
    for name in glob.glob("diary-*"):
        with open(name) as file:
            texts.append(file.read())
    return [text for text in texts if " born 0 " in text[:40] and " joined " in text[:100]]


def living() -> list[tuple[int, int, str]]:
    found = [(int(text[:100].split()[7]), int(text[:100].split()[3]), text) for text in diaries()]
    is_over()
    return sorted(each for each in found if os.path.exists(f"/proc/{each[1]}/fd/0"))


def is_over() -> bool:
    return None not in [child.status() for child in children]


def send(pid: int, number: int) -> None:
    if number == signal.SIGKILL:
        note(f"killed {pid}")
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, number)


def span() -> float:
    return TIMEOUT * dice.choice([0.02, 0.3, dice.uniform(0.9, 1.5), dice.uniform(1.2, 2.3)])


def has_reached(step: int) -> bool:
    marks = (f" ok {step} \n", f" ok {step + 1} \n")
    return is_over() or any(mark in text for text in diaries() for mark in marks)


def harm(kind: str, rank: int, pid: int) -> None:
    global keeper
    host = next((each.host for each in children if each.process.pid == pid), job.hosts[0])
    note(f"fault {kind} {rank} {pid}")
    if kind == "regroup":
        for _ in range(20):
            send(dice.choice([each[1] for each in living()] or [pid]), signal.SIGUSR2)
            time.sleep(dice.random() * 0.05)
    elif kind in ("leave", "massacre"):
        victims = [each for each in living() if each[1] != pid and dice.random() < 0.7]
        for _, victim, _ in victims:
            send(victim, signal.SIGUSR1 if kind == "leave" else signal.SIGKILL)
            time.sleep(dice.choice([0, 0, 0.01, 0.05]))
        for each, victim, _ in victims if MODE == "restarts" else []:
            until(lambda: not os.path.exists(f"/proc/{victim}/fd/0"), 8)  # noqa: B023
            if not os.path.exists(f"/proc/{victim}/fd/0"):
                start(each, 1)
    elif kind in ("kill", "hostkill"):
        beside = {each.process.pid for each in children if each.host is host and kind == "hostkill"}
        victims = [each for each in living() if each[1] in beside | {pid}]
        for _, victim, _ in victims:
            send(victim, signal.SIGKILL)
        if kind == "hostkill" and host is keeper.host:
            keeper.kill()
            keeper = job.keeper()
        for each, _, _ in victims if MODE == "restarts" else []:
            time.sleep(dice.choice([0, 0.05, 0.2]))
            start(each, 1)
    elif kind in ("pause", "keeperpause"):
        pid = pid if kind == "pause" else keeper.process.pid
        send(pid, signal.SIGSTOP)
        time.sleep(span())
        send(pid, signal.SIGCONT)
    elif kind in ("keeperkill", "oldlog"):
        keeper.kill()
        entries = sorted(glob.glob("job/log-*[0-9]"), key=lambda name: (len(name), name))
        for entry in entries[dice.choice([0, len(entries) // 2, -1]) :] if kind == "oldlog" else []:
            os.remove(entry)
        time.sleep(span())
        keeper = job.keeper()
    elif kind == "rival":
        if not any(child.name == "launcher1" for child in children):
            launch(1, 2, "--restart")
    else:
        if kind == "cut":
            partition([host], [each for each in hosts if each is not host])
        elif kind == "link":
            host.drop([dice.choice([each for each in job.hosts if each is not host])])
        else:
            offset = dice.choice([dice.randrange(32, 100), dice.randrange(100, 1400)])
            what = (
                "reject with tcp reset"
                if kind == "reset"
                else f"tcp doff 8 meta length > {offset + 21} @th,{8 * offset},8 set 85"
            )
            sh(
                " ".join(host.command("nft", "-f", "-")),
                "table ip n { chain i { type filter hook input priority 0; "
                f"ip protocol tcp numgen random mod {dice.choice([20, 100, 300])} == 0 {what}; }}; }}\n",
            )
        time.sleep(span() if kind in ("cut", "link") else 0.6)
        partition()
    note(f"healed {kind}")


def disturb(kind: str, known: set[str]) -> None:
    """A second fault during the recovery, which must cost only time."""
    note(f"fault +{kind}")
    time.sleep(dice.random() * dice.choice([0.01, 0.05, 0.2]))
    if kind == "suspend":
        pids = [each[1] for each in living()] + [
            each.process.pid for each in children if each.status() is None
        ]
        for pid in pids:
            send(pid, signal.SIGSTOP)
        time.sleep(dice.choice([1, 3, 7]))
        for pid in pids:
            send(pid, signal.SIGCONT)
    elif kind == "again":
        until(lambda: set(glob.glob("diary-*")) - known, 1)
        time.sleep(dice.random() * dice.choice([0.01, 0.05, 0.2]))
        for name in sorted(set(glob.glob("diary-*")) - known)[:1]:
            with open(name) as file:
                words = file.readline().split()
            if words[2:3] != ["0"]:
                return
            send(int(words[3]), signal.SIGKILL)
            for child in [each for each in children if each.process.pid == int(words[3])]:
                start(int(child.name[1:]), 1)
    elif kind == "hiccup":
        for _, pid, _ in dice.sample(members := living(), min(1, len(members))):
            send(pid, signal.SIGSTOP)
            time.sleep(TIMEOUT * dice.uniform(0.1, 0.6))
            send(pid, signal.SIGCONT)
    elif members := living():
        harm(kind, *dice.choice(members)[:2])


def has_saved_since(moment: float) -> bool:
    def began(text: str) -> float:
        saves = [line.split() for line in text.splitlines() if " save" in line]
        good = {(each[2], each[4]) for each in saves if each[1:4:2] == ["saved", "ok"]}
        return max(
            (float(each[0]) for each in saves if each[1] == "save" and tuple(each[2:4]) in good),
            default=0,
        )

    time.sleep(0.05)
    return any(began(text) > moment for text in diaries())


note(
    f"job {MODE} {HOSTS}x{PER_HOST} lasting={LASTING} parts={COMMON['PARTS']} in_folder={IN_FOLDER} job_folder={bool(job.folder)} keeper={job.keeper_hosts[0].name}"
)
if MODE == "launcher":
    launch(
        0,
        SIZE,
        dice.choice(["--restart --max-restarts 99", "--restart --max-restarts 1 --min-ranks 1"]),
    )
else:
    keeper = job.keeper()
    for each_rank in range(SIZE + SPARES):
        start(each_rank)
for step in [*sorted(dice.sample(range(1, STEPS - 5), 2)), STEPS]:
    until(functools.partial(has_reached, step), 30)
    time.sleep(dice.random() * dice.choice([0, 0.01, 0.04]))
    if len(members := living()) < 2:
        break
    fault = dice.choice(os.environ.get("FAULTS", KINDS).split())
    seconds = "suspend again hiccup regroup reset" + " keeperpause" * (MODE != "launcher")
    second = threading.Thread(
        target=disturb,
        args=[
            dice.choice(os.environ.get("MORE_FAULTS", seconds).split()),
            set(glob.glob("diary-*")),
        ],
    )
    if fault in ("kill", "leave", "massacre", "regroup", "rival"):
        second.start()
    harm(fault, *dice.choice(members)[:2])
    until(lambda: not second.is_alive(), 30)  # noqa: B023
    healed = time.monotonic()
    if not until(lambda: is_over() or has_saved_since(healed), 30):  # noqa: B023
        break
until(is_over, 10)
for index, child in enumerate(children):
    note(f"status {child.name} {child.status()} {child.process.pid}")
    with open(f"log-{index}-{child.name}", "w") as log:
        log.write("\n".join(child.lines) + "\n")
os._exit(0)
