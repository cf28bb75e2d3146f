"""What the runner runs: a job, and the ways in which one can end."""

import os
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parent.parent


@dataclass(frozen=True)
class Verdict:
    word: str
    counts_as: str  # "passed", "failed" or "skipped"
    remark: str = ""
    notice: str = ""  # Repeated at the end of the run.


PASSED = Verdict("passed", "passed")


def failed(remark: str) -> Verdict:
    return Verdict("FAILED", "failed", remark)


def by_exit_code(code: int, _output: str) -> Verdict:
    return PASSED if code == 0 else failed(f"exit code {code}")


@dataclass(frozen=True)
class Job:
    step: str
    name: str
    command: list[str]
    cores: int
    seconds: float  # How long it is expected to take.
    judge: Callable[[int, str], Verdict] = by_exit_code
    folder: Path = ROOT
    # It starts the command, and does not get the command's environment.
    wrapper: list[str] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)
    timeout: float = 1800
    # How many tests it counts for when tests share cores.
    crowded_weight: int = 1
    shake_seed: int | None = None

    def __str__(self) -> str:
        seed = "" if self.shake_seed is None else f" (seed {self.shake_seed})"
        return f"{self.step} {self.name}".strip() + seed


@dataclass(frozen=True)
class Outcome:
    verdict: Verdict
    output: str
    seconds: float
    cpu_seconds: float


def execute(job: Job, cores: list[int], scratch: Path) -> Outcome:
    """Runs the job on these cores, with `scratch` for its temporary files."""
    began = time.monotonic()
    # A file, since a pipe would be held open by whatever the job leaves running.
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL"]
            + ["taskset", "-c", ",".join(map(str, cores)), *job.wrapper]
            # A shell has its background jobs ignore these, and some tests send them.
            + ["env", "--default-signal=INT,QUIT", f"TMPDIR={scratch}", f"TEST_CORES={len(cores)}"]
            + [f"{name}={value}" for name, value in job.environment.items()]
            + job.command,
            cwd=job.folder,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
        )
        alarm = threading.Timer(job.timeout, os.kill, (process.pid, signal.SIGKILL))
        alarm.daemon = True
        alarm.start()
        _, status, usage = os.wait4(process.pid, 0)
        alarm.cancel()
        process.returncode = os.waitstatus_to_exitcode(status)
        seconds = time.monotonic() - began
        log.seek(0)
        output = log.read()
    in_time = seconds < job.timeout
    verdict = job.judge(process.returncode, output) if in_time else failed("out of time")
    return Outcome(verdict, output, seconds, usage.ru_utime + usage.ru_stime)
