#!/usr/bin/env bash
# A detached replay on nine hosts with a real sshd and no shared disk. The launcher's host is gone from the start. Then the
# supervisor's host loses its power together with the next in line, the new supervisor is stopped and woken, its successor's host
# is told to leave, and an ordinary host loses its power. Work must resume within 20 s each time, from the last confirmed save.
# `status` must work throughout, and `attach` must give every line and the digest, while the job runs and after its end.
# shellcheck disable=SC2034  # The harness reads it.
limit=300
source "$(dirname "$0")/../harness/base.sh"
steps ssh_hosts main_job <<'END'
sh("""landfall generate seismic --ranks 7 --tasks 240000 --seed 1 --block-scale 0.01 >graph.csv
      landfall prepare graph.csv parts --cores 1 >prepare.log
      landfall replay graph.csv --ranks 1 --no-simulate --json >truth; mkdir disk""")
make_hosts()
for host in range(len(HOSTS), 9):
    boot(host)
Path("hosts").write_text("".join(f"{address(host)}\n" for host in range(9)))
sh(f"landfall run --detach --job-dir disk/run --hosts hosts --spare-hosts 2 --min-ranks 3 -- {REPLAY} --checkpoint-dir saves")
sh("cp -a disk/run copy; cp -a disk/run later; rm -r disk/run")
follower = launch("landfall attach copy")


def supervisor() -> int:
    return [0, *(int(last) - 1 for last in re.findall(r"\.(\d+) has taken over", text()))][-1]


def process_of(host: int, words: str) -> int:
    return next(pid for pid in pids(host) if words in Path(f"/proc/{pid}/cmdline").read_text())


def lose(what: str, cause: Callable[[], None], size: int) -> None:
    began = now()
    suffer(what, cause, size)
    if now() - began > 22:  # With the wait for a save.
        bug(story[-1])
    if f"{size} running" not in (seen := sh("landfall status copy || true")):
        bug(f"after {what}, status says: {seen}")


lose("the first two in line", lambda: [power_off(host) for host in (0, 4)] and None, 7)
sleeper, stopped = supervisor(), process_of(supervisor(), "supervisor")
os.kill(stopped, signal.SIGSTOP)
await_log(lambda log: log.count("has taken over") == 2, "a takeover from a stopped supervisor")
await_save()
lose("a handover", lambda: os.kill(process_of(supervisor(), "--link\0" "3"), signal.SIGTERM), 6)
lose("an ordinary host", lambda: power_off(next(h for h in (3, 5) if h != supervisor())), 5)
status = follower.wait(150)
truth = json.loads(Path("truth").read_text())["digest"]
late = subprocess.run("landfall attach later".split(), capture_output=True, text=True)
seen = f"{'; '.join(story)}; attach gave {status} and {late.returncode}"
lines = sorted(text().splitlines())
if (status, late.returncode) != (0, 0) or truth not in text() or len(re.findall(VIEW, text())) != 4:
    bug(f"{seen}: {text()[-1500:]}")
if missing := set(lines) ^ set((late.stdout + late.stderr).splitlines()):
    bug(f"{seen}, and differed in {missing}")
holds(seen)
END
