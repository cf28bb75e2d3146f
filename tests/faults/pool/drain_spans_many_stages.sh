#!/usr/bin/env bash
# Rank 0 moves to the spare in a script's first stage. That host is then drained in stages that end before they save, so each
# one's successor is dropped. No rank may fail. CONTROL=1 leaves the second drain out.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
os.environ["LANDFALL_JOIN_TIMEOUT"] = "20s"
STAGES = 15


def stage(name: str, solver: str) -> str:
    return f"[ -e done.{name} ] || LANDFALL_STAGE={name} {solver} || exit\ntouch done.{name}\n"


short = SOLVER.replace("WAVE_HEED=1", "WAVE_STEPS=20").replace("60000", "20000")
Path("first").mkdir()  # So that it has a `hurry` of its own.
Path("script").write_text(
    f"(cd first && {stage('first', SOLVER)}) || exit\n" + "".join(stage(f"s{each}", short) for each in range(STAGES))
)
job = launch("landfall run --job-dir job --hosts hosts --spare-hosts 1 -- sh script")
expect_work_on(range(3))
succeed(begin("drain", [0]))
succeed(begin("add", [0]))
expect_work_on([1, 2, 3])
Path("first/hurry").touch()
expect(lambda: Path("done.s0").exists(), "the second stage")
if not CONTROL:
    begin("drain", [3], "--within 100").wait()
finish(job, answers(sh(f"env LANDFALL_SIZE=1 {SETTINGS} WAVE_STEPS=20 ./wave")))
failures = re.findall(r"join failed.*", text())
bug(f"ranks said {failures[:2]}") if failures else holds("; ".join(said()))
END
