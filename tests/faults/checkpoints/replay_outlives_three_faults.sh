#!/usr/bin/env bash
# G9, K3. A seismic graph runs on 64 hosts, with a checkpoint folder. Its leader is paused during a save and wakes
# later, the keeper's host is lost, and the whole job is killed. Each time it must resume from the last confirmed
# checkpoint or a later one, and it must end with the digest of a run on one rank.
# Heavy: 64 hosts, for about two minutes
# shellcheck disable=SC2034  # The harness reads it.
limit=600
source "$(dirname "$0")/../harness/disks.sh"
unset LANDFALL_INTERFACE
landfall generate seismic --ranks 64 --tasks 400000 --seed 1 --block-scale 0.01 >graph.csv &&
  landfall prepare graph.csv parts --cores 1 >prepare.log &&
  landfall replay graph.csv --ranks 1 --no-simulate --json >truth || broken "cannot make the graph"
steps switched_hosts <<'END'
import json, re, signal

HOSTS, KEEPER, NEXT_KEEPER = 64, 20, 40
network(HOSTS)
Path("hosts").write_text("".join(f"{address(host)}\n" for host in range(HOSTS)))
Path("secret").touch(0o600)
Path("secret").write_text(os.urandom(16).hex())
os.environ.update(LANDFALL_HOSTS="hosts", LANDFALL_SECRET_FILE="secret", LANDFALL_SIZE=str(HOSTS),
                  LANDFALL_KEEPER=f"{address(KEEPER)}:7100,{address(NEXT_KEEPER)}:7100")
Process = subprocess.Popen[bytes]

def launch(host: int, command: str, **more: str) -> Process:
    with on(host), open("log", "a") as log:
        return subprocess.Popen(["landfall", *command.split()], env={**os.environ, **more}, stdout=log, stderr=log)

def start_job(name: str) -> tuple[Process, list[Process]]:
    os.environ["LANDFALL_JOB_ID"] = name
    replay = "replay parts --workers 1 --memory 64MiB --json --checkpoint-every 1 --checkpoint-dir run"
    return launch(KEEPER, "keeper --port 7100"), [launch(h, replay, LANDFALL_RANK=str(h)) for h in range(HOSTS)]

def said(pattern: str) -> list[str]:
    return re.findall(pattern, Path("log").read_text())

def next_line(pattern: str, seen: int) -> str:
    until = now() + 90
    while len(said(pattern)) <= seen:
        need(not said('"digest"'), "the job ended too soon")
        if now() > until:
            bug(f"the job never said '{pattern}': {said('.+')[-3:]}")
        sleep(0.02)
    return said(pattern)[seen]

SAVED, VIEW = r"saved (\d+) tasks", r"(\d+ ranks go on with \d+) tasks"
story: list[str] = []

def reach_the_middle_of_a_save() -> None:
    next_line(SAVED, len(said(SAVED)))
    until = now() + 60
    while not any(name.startswith("checkpoint-0-") for name in os.listdir("run")):
        need(now() < until, "no save began")
        sleep(0.002)

def expect_to_resume(fault: str, size: int) -> None:
    began = now()
    words = next_line(VIEW, len(story) + 1).split()
    before = Path("log").read_text().rpartition(" ranks go on")[0]
    confirmed = max(map(int, re.findall(SAVED, before)))
    story.append(f"{fault}: {words[0]} ranks at {words[-1]} (confirmed {confirmed}) after {now() - began:.0f} s")
    if int(words[0]) != size or int(words[-1]) < confirmed:
        bug(story[-1])

keeper, job = start_job("first")
if not CONTROL:
    reach_the_middle_of_a_save()
    job[0].send_signal(signal.SIGSTOP)
    expect_to_resume("paused leader", HOSTS - 1)
    reach_the_middle_of_a_save()
    job[0].send_signal(signal.SIGCONT)

    reach_the_middle_of_a_save()
    unplug(KEEPER, 0)
    keeper.kill()
    job[KEEPER].kill()
    keeper = launch(NEXT_KEEPER, "keeper --port 7100")
    expect_to_resume("keeper's host", HOSTS - 2)

    reach_the_middle_of_a_save()
    for how in signal.SIGSTOP, signal.SIGKILL:
        for process in keeper, *job:
            process.send_signal(how)
    for process in keeper, *job:
        process.wait()
    sh(None, f"ip link set port0-{KEEPER} up")
    sh(KEEPER, "ip -batch -", "".join(f"neigh replace {address(h)} lladdr {mac(h, 0)} dev eth0\n" for h in range(HOSTS)))
    keeper, job = start_job("second")
    expect_to_resume("whole job", HOSTS)

until = now() + 200
while any(process.poll() is None for process in job) and now() < until:
    sleep(0.2)
statuses = {process.poll() for process in job}
digests = {json.loads(report)["digest"] for report in said(r'\{.*"digest".*\}')}
truth = json.loads(Path("truth").read_text())["digest"]
problems = said("no checkpoint: .*") + os.listdir("run")
seen = f"{'; '.join(story)}; statuses {statuses}, digests {digests} for {truth} {problems or ''}"
holds(seen) if statuses == {0} and digests == {truth} and not problems else bug(seen)
END
