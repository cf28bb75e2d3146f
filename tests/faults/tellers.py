"""Runs output/teller.cpp, and judges what is left of its output and its checkpoint."""

import contextlib
import os
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable
from pathlib import Path

from changing_pool import Process, make_pool
from ssh_hosts import folder, sh
from verdicts import bug, need

TELLER = f"{folder}/teller"


def within(seconds: float, condition: Callable[[], object]) -> bool:
    until = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > until:
            return False
        time.sleep(0.02)
    return True


def read(name: str) -> str:
    with contextlib.suppress(FileNotFoundError):
        return Path(name).read_text(errors="replace")
    return ""


def spawn(line: str) -> Process:
    return subprocess.Popen(["bash", "-c", line])


def status_of(process: Process, seconds: float = 40) -> int | None:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(seconds)
    return process.returncode


def take_steps(count: int = 3, seconds: float = 30) -> bool:
    before = int(read("step") or 0)
    return within(seconds, lambda: int(read("step") or 0) >= before + count)


def print_in_each_step(lines: int) -> None:
    Path("lines").write_text(str(lines))


def end() -> None:
    Path("end").touch()


def tell() -> None:
    end()
    need(within(20, Path("told").exists), "no rank has printed the result")


def has_a_checkpoint() -> bool:
    return any(Path("saves").glob("checkpoint-[1-9]*"))


def start_afresh() -> None:
    shutil.rmtree("saves", ignore_errors=True)
    sh("rm -f step told finished end lines count.*")


def lost_lines(text: str, ranks: Iterable[int]) -> int:
    """Of all processes that those ranks have had."""
    found = set(re.findall(r"line (\d+ \d+) 0{80}$", text, re.MULTILINE))
    counts = [file for rank in ranks for file in Path().glob(f"count.{rank}.*")]
    need(counts, "no rank has counted its lines")
    return sum(
        f"{file.suffix[1:]} {line + 1}" not in found
        for file in counts
        for line in range(int(file.read_text()))
    )


def make_disks(count: int, listed: int | None = None) -> None:
    """Hosts that each have their own `disk`, which the script sees as disk0 and so on."""
    os.mkdir("disk")
    make_pool(count, listed or count)


def detach(options: str, job_dir: str = "disk/run", command: str = TELLER) -> None:
    """Commands find the job by the folder `job`."""
    sh(f"""rm -rf job; landfall run --detach --job-dir {job_dir} --hosts hosts {options} -- {command}
           cp -a {job_dir} job""")
    need(take_steps(), "the job takes no steps")


def attach(job_dir: str = "job", seconds: float = 40) -> tuple[int | None, str]:
    status = status_of(spawn(f"exec landfall attach {job_dir} >attached.txt 2>&1"), seconds)
    return status, read("attached.txt")


def words_in(text: str) -> list[str]:
    return re.findall(r"^(?:landfall|srun): (.*)", text, re.MULTILINE)[-3:]


def expect_all(status: int | None, text: str, ranks: Iterable[int]) -> None:
    """The job must have given 0, its result, and each line of those ranks."""
    lost = lost_lines(text, ranks)
    if status != 0 or "RESULT" not in text or lost:
        result = "with" if "RESULT" in text else "without"
        bug(f"status {status}, {result} the result, and {lost} lines are lost: {words_in(text)}")


def expect_failure(what: str, status: int | None) -> None:
    if status != 1 or not has_a_checkpoint():
        fate = "kept" if has_a_checkpoint() else "deleted"
        bug(f"{what}: status {status}, and the checkpoint is {fate}")


def expect_finish_to_wait(what: str, seconds: float = 2) -> None:
    if within(seconds, lambda: Path("finished").exists() or not has_a_checkpoint()):
        bug(f"the checkpoint was deleted {what}")


def sbatch(nodes: int, output: str, variables: str = "", command: str = TELLER) -> Process:
    recipe = f"{os.environ['CHECKOUT']}/examples/slurm/job.sbatch"
    return spawn(
        f"{variables} exec sbatch --quiet --wait --nodes={nodes} --ntasks-per-node=1 "
        f"--output={output} {recipe} {command}"
    )


def process_of(rank: int) -> int:
    return max(int(file.suffix[1:]) for file in Path().glob(f"count.{rank}.*"))


def ancestor(pid: int, name: str) -> int:
    while read(f"/proc/{pid}/comm") != name + "\n":
        pid = int(sh(f"ps -o ppid= {pid}"))
    return pid
