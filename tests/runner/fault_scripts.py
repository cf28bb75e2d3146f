"""The fault scripts, as jobs. See docs/internals/testing.md."""

import os
import re
import subprocess
import sys
from functools import partial
from pathlib import Path

from .jobs import HERE, ROOT, Job, Verdict
from .sizes import Sizes

CORES_OF_A_BUSY_SCRIPT = 4
# It chooses cores, or runs something that starts as many workers as there are cores.
COUNTS_CORES = re.compile(
    r"taskset|sched_[gs]etaffinity|[_-]cores|tbb|openmp|starpu|tomography|adapters/"
    r"|landfall replay(?!.*--workers)",
    re.IGNORECASE,
)


class Script:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.name = f"{path.parent.name}/{path.stem}"
        text = path.read_text()
        marks = r"^# (Known issue|Rare|Heavy|Busy): (.*)"
        self.marks: dict[str, str] = dict(re.findall(marks, text, re.MULTILINE))
        self.counts_cores = bool(COUNTS_CORES.search(f"{self.name}\n{text}"))


def judge(marks: dict[str, str], code: int, output: str) -> Verdict:
    last_line = (output.strip().splitlines() or [""])[-1]
    remark = last_line[:400]
    symptom = marks.get("Known issue") if os.environ.get("CONTROL", "0") == "0" else None
    if code == 0 and "OK: " not in output:
        return Verdict("BROKEN", "failed", "it ended without a verdict")
    if code == 0 and symptom and "Rare" not in marks:
        return Verdict("absent", "passed", remark, "a known issue did not show. Is it fixed?")
    if code == 0:
        return Verdict("holds", "passed", remark)
    if code == 1 and symptom and re.search(symptom, last_line):
        return Verdict("known", "skipped", remark)
    return Verdict("FAILS" if code == 1 else "BROKEN", "failed", remark)


def choose(words: list[str], heavy: bool) -> list[Script]:
    paths = sorted(ROOT.glob("tests/faults/*/*.sh"))
    scripts = [Script(path) for path in paths if path.parent.name != "harness"]
    usual = [script for script in scripts if heavy or "Heavy" not in script.marks]
    chosen = [] if words else usual
    for word in words:
        found = [script for script in scripts if script.name == word]
        found += [script for script in usual if script.path.parent.name == word]
        chosen += found or sys.exit(f"There is no script or group '{word}'")
    return chosen


def install_this_tree(prefix: Path) -> Path:
    command = ["cmake", "--install", f"{ROOT}/build/release", "--prefix", str(prefix)]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return prefix


def fault_jobs(scripts: list[Script], prefix: Path | None, sizes: Sizes, work: Path) -> list[Job]:
    if os.geteuid() != 0:
        sys.exit("The fault scripts need root, for their mounts and users")
    prefix = prefix.resolve() if prefix else install_this_tree(work / "prefix")

    def as_job(script: Script) -> Job:
        cores, seconds = sizes.of("faults", script.name)
        weight = CORES_OF_A_BUSY_SCRIPT if "Busy" in script.marks else 1
        cores = max(cores, CORES_OF_A_BUSY_SCRIPT if script.counts_cores else weight)
        environment = {"PROGRAMS": os.environ.get("PROGRAMS", str(work)), "KEEP_WORK": "1"}
        if cores < CORES_OF_A_BUSY_SCRIPT:
            # A rank would otherwise have only one mover. Fewer cores must not mean an easier test.
            environment["LANDFALL_PROGRESS_THREADS"] = str(CORES_OF_A_BUSY_SCRIPT)
        return Job(
            step="faults",
            name=script.name,
            command=[str(script.path), str(prefix)],
            cores=cores,
            seconds=seconds,
            judge=partial(judge, script.marks),
            wrapper=[str(HERE / "isolate")],
            environment=environment,
            crowded_weight=weight,
        )

    return [as_job(script) for script in scripts]
