"""One run of one system, which may hang or crash."""

import json
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

Figures = dict[str, Any]

# The cores that other programs used during a run.
OTHERS_CORES = "others_cores"
# The cores' worth of time that a hypervisor gave to other machines.
STOLEN_CORES = "stolen_cores"
# A case may take several jobs, each with the scenario's limit. This limit is the last resort.
JOBS_AT_MOST = 4


def flatten(figures: Figures, prefix: str = "") -> Figures:
    """Turns {"a": {"b": 1}} into {"a.b": 1}."""
    flat: Figures = {}
    for key, value in figures.items():
        flat |= (
            flatten(value, f"{prefix}{key}.") if isinstance(value, dict) else {prefix + key: value}
        )
    return flat


def lost_cpu_seconds() -> dict[str, float]:
    """Others' time is that of the whole host, less this script's and that of the ended runs."""
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, *_, stolen = (int(each) / os.sysconf("SC_CLK_TCK") for each in ticks)
    return {OTHERS_CORES: user + nice + system - sum(os.times()[:4]), STOLEN_CORES: stolen}


def run(command: list[str], case: str | None, job_limit_seconds: float) -> Figures:
    """The case's figures, or {"error": why}. Nothing that the command started outlives this.

    Without a case, the command prints the figures alone, perhaps after the launcher's label.
    """
    began, lost_before = time.monotonic(), lost_cpu_seconds()
    with subprocess.Popen(
        ["env", *command],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        errors="replace",
        start_new_session=True,
    ) as process:
        try:
            output, errors = process.communicate(timeout=job_limit_seconds * JOBS_AT_MOST)
        except subprocess.TimeoutExpired:
            return {"error": "the run went past its time limit"}
        finally:
            if process.returncode is None:
                os.killpg(process.pid, signal.SIGKILL)

    failure = {"error": f"exit code {process.returncode}"}
    try:
        printed = json.loads(output[output.index("{") :])
        figures = flatten(printed["cases"][case] if case else printed)
    except (ValueError, KeyError):
        figures = failure
    if process.returncode != 0:
        figures = failure | figures
    if "error" in figures:
        words = f"{errors.strip().rpartition(chr(10))[2]} {figures['error']}".split()
        figures["error"] = " ".join(word for word in words if word.strip("-"))[-240:]
    else:
        for key, seconds in lost_cpu_seconds().items():
            cores = (seconds - lost_before[key]) / (time.monotonic() - began)
            figures[key] = round(max(cores, 0), 1)
    return figures
