"""Repeats a job with random delays, which delays.c makes."""

import subprocess
from dataclasses import replace
from pathlib import Path

from .jobs import HERE, Job


def build_delays(folder: Path) -> Path:
    library = folder / "delays.so"
    subprocess.run(["cc", "-O2", "-shared", "-fPIC", HERE / "delays.c", "-o", library], check=True)
    return library


def shaken(job: Job, library: Path, seed: int) -> Job:
    def appended(name: str, value: str) -> dict[str, str]:
        return {name: f"{job.environment.get(name, '')}:{value}".lstrip(":")}

    environment = job.environment | {"TEST_SHAKE_SEED": str(seed)}
    environment |= appended("LD_PRELOAD", str(library))
    environment |= appended("ASAN_OPTIONS", "verify_asan_link_order=0")
    return replace(job, environment=environment, shake_seed=seed)
