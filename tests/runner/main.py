"""Runs tests that are already built, each on cores of its own. See docs/internals/testing.md.

A step is release (the default), asan, tsan, tidy, faults, or a name in .ci/steps, and `all` stands
for them all. The words after `faults` name its groups or scripts.
"""

import argparse
import os
import sys
import tempfile
from pathlib import Path

from .fault_scripts import choose, fault_jobs
from .jobs import Job
from .pool import OwnCores, SharedCores, fitted, least_seconds, run_all
from .report import Report
from .shaking import build_delays, shaken
from .sizes import Sizes, record
from .steps import listed_steps, tidy_jobs
from .suites import suite_jobs

PRESETS = ["release", "asan", "tsan"]
SELECTORS = {
    "-L": "--label-regex",
    "-LE": "--label-exclude",
    "-R": "--tests-regex",
    "-E": "--exclude-regex",
}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("words", nargs="*", metavar="STEP")
    for short, long in SELECTORS.items():
        add(short, long, dest=short, action="append", metavar="REGEX", help="as for ctest")
    add("--within", type=float, metavar="SECONDS", help="leave out the tests that cost the most")
    add("--always", default="^$", metavar="REGEX", help="tests that --within must keep")
    add("--prefix", type=Path, help="an installed Landfall for the fault scripts")
    add("--heavy", action="store_true", help="include the heavy fault scripts")
    add("--repeat", type=int, metavar="N", help="runs of each test")
    add("--shake", action="store_true", help="add random delays, and repeat 300 times")
    add("--seed", type=int, default=1, help="of the first shaken run")
    add("--crowded", action="store_true", help="let the tests share all cores")
    add("--at-once", type=int, default=0, metavar="N", help="the same, with so many tests at once")
    add("--list", action="store_true", help="print the cores and seconds of each, and run none")
    add("--record", type=Path, metavar="RESULTS", help="enter a results.tsv in sizes.tsv")
    add("-V", "--verbose", action="store_true", help="show the output of every test")
    return parser.parse_intermixed_args()


def chosen_jobs(options: argparse.Namespace, work: Path) -> list[Job]:
    steps = options.words or ["release"]
    scripts: list[str] = []
    if "faults" in steps:
        end = steps.index("faults") + 1
        steps, scripts = steps[:end], steps[end:]
    others = listed_steps()
    known = [*PRESETS, "tidy", *others, "faults"]
    selection = [
        word for flag in SELECTORS for each in vars(options)[flag] or [] for word in (flag, each)
    ]
    sizes = Sizes()
    jobs: list[Job] = []
    for step in known if "all" in steps else steps:
        if step in PRESETS:
            found = suite_jobs(step, selection, sizes)
        elif step == "faults":
            found = fault_jobs(choose(scripts, options.heavy), options.prefix, sizes, work)
        elif step == "tidy":
            found = tidy_jobs()
        elif step in others:
            found = [others[step]]
        else:
            sys.exit(f"There is no step '{step}'. The steps are: {' '.join(known)}")
        jobs += found or sys.exit(f"The step '{step}' has nothing to run")
    if not options.shake:
        return jobs * int(options.repeat or 1)
    library = build_delays(work)
    seeds = range(options.seed, options.seed + (options.repeat or 300))
    return [shaken(job, library, seed) for seed in seeds for job in jobs]


def main() -> int:
    options = parse()
    if options.record:
        record(options.record)
        return 0
    pool = SharedCores(options.at_once) if options.crowded or options.at_once else OwnCores()
    with tempfile.TemporaryDirectory() as work:
        os.chmod(work, 0o755)  # Some tests become other users.
        jobs = chosen_jobs(options, Path(work))
        if options.within:
            kept = fitted(jobs, pool, options.within, options.always)
            print(f"To end in about {options.within:.0f} s, {len(kept)} of {len(jobs)} tests run")
            jobs = kept
        if options.list:
            for job in jobs:
                print(pool.needed_by(job), job.seconds, job, sep="\t")
            print(f"These take at least {least_seconds(jobs, pool):.0f} s")
            return 0
        report = Report(jobs, options.verbose)
        run_all(jobs, pool, report.run)
    return 0 if report.finish() else 1
