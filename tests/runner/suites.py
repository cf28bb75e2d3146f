"""The tests that CTest knows in one build, as jobs."""

import json
import re
import subprocess
import sys
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from .jobs import HERE, PASSED, ROOT, Job, Verdict, failed
from .sizes import ALL_CORES, Sizes

# These compute on one thread, in virtual time or none.
UNTIMED_LABELS = {"seeds", "scripts", "jobs", "model"}
# Their programs start fewer workers, or skip some checks, on fewer than four cores.
LABELS_FOR_FOUR_CORES = {"adapters", "examples", "bench"}
# Their ranks lower the descriptor limit, so tests/support/usual_threads.hpp alone sets the threads.
LABELS_WITH_FEW_DESCRIPTORS = {"cluster", "known_issues"}
THREADS_ON_A_LARGE_HOST = 5
CORES_OF_A_SERIAL_TEST = 8
KNOWN_PROPERTIES = {
    *("LABELS", "ENVIRONMENT", "WORKING_DIRECTORY", "TIMEOUT", "PROCESSORS", "RUN_SERIAL"),
    *("PASS_REGULAR_EXPRESSION", "FAIL_REGULAR_EXPRESSION", "SKIP_REGULAR_EXPRESSION"),
    *("SKIP_RETURN_CODE", "DISABLED", "ENVIRONMENT_MODIFICATION"),
}


def judge(properties: dict[str, Any], code: int, output: str) -> Verdict:
    """CTest's rules, but a test that says it is skipped may not fail as well."""

    def says(kind: str) -> bool:
        patterns = properties.get(f"{kind}_REGULAR_EXPRESSION", [])
        return any(re.search(pattern, output, re.DOTALL) for pattern in patterns)

    # A test may end its process with 0 half-way, before it has checked anything.
    if code == 0 and re.findall(r"(?m)^\[=+\].* (Running|ran\.)", output)[-1:] == ["Running"]:
        return failed("it exited before its end")
    if code == properties.get("SKIP_RETURN_CODE") or (code == 0 and says("SKIP")):
        return Verdict("skipped", "skipped")
    if says("FAIL"):
        return failed("its output shows a failure")
    if properties.get("PASS_REGULAR_EXPRESSION"):
        return PASSED if says("PASS") else failed("its output lacks what is expected")
    if code != 0:
        return failed(f"exit code {code}")
    notice = re.search(r"^Notice: (.*)", output, re.MULTILINE)
    return replace(PASSED, notice=notice[1]) if notice else PASSED


def isolation() -> list[str]:
    command = [str(HERE / "isolate")]
    trial = subprocess.run([*command, "true"], capture_output=True, text=True, check=False)
    if trial.returncode == 0:
        return command
    print(f"Notice: the tests share one network and process ids. {trial.stderr.strip()}")
    return []


def as_job(preset: str, test: dict[str, Any], sizes: Sizes, wrapper: list[str]) -> Job:
    name = test["name"]
    properties = {each["name"]: each["value"] for each in test["properties"]}
    if unknown := properties.keys() - KNOWN_PROPERTIES:
        sys.exit(f"{name} has a property that {__file__} does not know: {', '.join(unknown)}")
    labels = set(properties.get("LABELS", []))
    cores, seconds = sizes.of(preset, name)
    weight = properties.get("PROCESSORS", 1)
    environment = dict(each.split("=", 1) for each in properties.get("ENVIRONMENT", []))
    is_about_cores = re.search("[Cc]ore", name)
    if is_about_cores or properties.get("RUN_SERIAL"):
        environment["TEST_CORES"] = ""  # See tests/support/usual_threads.hpp.
    elif not labels & LABELS_WITH_FEW_DESCRIPTORS:
        # This reaches the programs that a test starts, which would otherwise have only one mover.
        environment.setdefault("LANDFALL_PROGRESS_THREADS", str(THREADS_ON_A_LARGE_HOST))
    if labels & UNTIMED_LABELS:
        cores = 1
    elif is_about_cores or labels & LABELS_FOR_FOUR_CORES:
        cores = max(cores, 4)
    if properties.get("RUN_SERIAL"):
        cores, weight = ALL_CORES if "heavy" in labels else CORES_OF_A_SERIAL_TEST, ALL_CORES
    else:
        cores = max(cores, weight)
    command = test.get("command", ["sh", "-c", "echo Its program is not built.; exit 1"])
    for change in reversed(properties.get("ENVIRONMENT_MODIFICATION", [])):
        command = ["cmake", "-E", "env", "--modify", change, "--", *command]
    return Job(
        step=preset,
        name=name,
        wrapper=wrapper,
        command=command,
        cores=cores,
        seconds=seconds,
        judge=partial(judge, properties),
        folder=Path(properties["WORKING_DIRECTORY"]),
        environment=environment,
        timeout=properties.get("TIMEOUT", 1500),
        crowded_weight=weight,
    )


def suite_jobs(preset: str, selection: list[str], sizes: Sizes) -> list[Job]:
    """`selection` has CTest's options. Heavy tests are left out unless they name them."""
    listing = ["ctest", "--test-dir", f"{ROOT}/build/{preset}", "--show-only=json-v1", *selection]
    tests = json.loads(subprocess.check_output(listing))["tests"]
    unwanted = [{"name": "DISABLED", "value": True}]
    if "heavy" not in " ".join(selection).lower():
        unwanted.append({"name": "LABELS", "value": ["heavy"]})
    wrapper = isolation()
    return [
        as_job(preset, test, sizes, wrapper)
        for test in tests
        if not any(each in unwanted for each in test["properties"])
    ]
