"""The other steps of CI, as jobs: clang-tidy, and the commands in .ci/steps."""

import shlex
import subprocess

from .jobs import ROOT, Job


def listed_steps() -> dict[str, Job]:
    lines = (ROOT / ".ci/steps").read_text().splitlines()
    rows = [row for line in lines if (row := shlex.split(line, comments=True))]
    return {
        name: Job(name, "", command, int(cores), float(seconds), crowded_weight=int(cores))
        for name, cores, seconds, *command in rows
    }


def tidy_jobs() -> list[Job]:
    tidy = str(ROOT / "scripts/tidy")
    sources = subprocess.check_output([tidy, "--list"], text=True).splitlines()
    return [Job("tidy", source, [tidy, source], cores=1, seconds=5) for source in sources]
