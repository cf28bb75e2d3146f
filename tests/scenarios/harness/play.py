"""Plays one scenario, in the namespaces and the folder that the runner has made for it."""

import ast
import os
import resource
import sys
import traceback

from scenarios.harness.catalogue import load_scenarios
from scenarios.harness.system import shell
from scenarios.harness.verdict import Outcome, breaches


def parse_value(text: str) -> object:
    try:
        return ast.literal_eval(text)
    except (ValueError, SyntaxError):
        return text


def play(name: str, *settings: str) -> Outcome:
    scenario = load_scenarios()[name]
    pairs = (setting.split("=", 1) for setting in settings)
    arguments = {key: parse_value(text) for key, text in pairs}
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    shell("ip link set lo up")
    figure = scenario.play(**arguments)
    print("; ".join(dict.fromkeys([*breaches[:1], figure])))
    return Outcome.FAILS if breaches else Outcome.holds


if __name__ == "__main__":
    # Scenarios rewire the network that they find, so that must never be the host's.
    if os.getpid() != 1:
        sys.exit("Start scenarios with tests/scenarios/run.")
    try:
        outcome = play(*sys.argv[1:])
    except Exception:  # noqa: BLE001 - Whatever went wrong, the status must say "broken".
        traceback.print_exc()
        outcome = Outcome.BROKEN
    os._exit(outcome)  # The scenario's threads and processes end with this one.
