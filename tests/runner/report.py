"""Runs one job at a time for the pool, prints how it ended, and keeps the logs of failures."""

import os
import re
import shutil
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path

from .jobs import ROOT, Job, Outcome, execute

LARGEST_KEPT_FILE = 1 << 20
MOST_KEPT_FILES = 300


def keep_small_files(source: Path, target: Path) -> None:
    files = [Path(folder, name) for folder, _, names in os.walk(source) for name in names]
    files = [each for each in files if not each.is_symlink() and each.is_file()]
    small = [each for each in files if each.stat().st_size <= LARGEST_KEPT_FILE]
    for each in [each for each in small if os.access(each, os.R_OK)][:MOST_KEPT_FILES]:
        copy = target / each.relative_to(source)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy2(each, copy)


def indented_end(output: str, lines: int) -> list[str]:
    return [f"    {line[:300]}" for line in output.strip().splitlines()[-lines:]]


class Report:
    def __init__(self, jobs: list[Job], verbose: bool) -> None:
        (parent := ROOT / "build/test-logs").mkdir(parents=True, exist_ok=True)
        self.folder = Path(tempfile.mkdtemp(prefix=time.strftime("%F-%H%M%S-"), dir=parent))
        self.folder.chmod(0o755)
        self.total = len(jobs)
        self.verbose = verbose
        self.began = time.monotonic()
        self.lock = threading.Lock()
        self.counts: Counter[str] = Counter()
        self.core_seconds: Counter[str] = Counter()
        self.failures: list[tuple[str, str]] = []
        self.notices: list[str] = []
        self.table = (self.folder / "results.tsv").open("w", buffering=1)
        print("step\tname\tresult\tcores\tbegan\tseconds\tcpu_seconds", file=self.table)

    def run(self, job: Job, cores: list[int]) -> None:
        began = time.monotonic() - self.began
        scratch = Path(tempfile.mkdtemp(prefix="t"))
        try:
            scratch.chmod(0o1777)  # Some tests become other users.
            outcome = execute(job, cores, scratch)
            with self.lock:
                self.note(job, outcome, scratch)
                self.core_seconds[job.step] += round(len(cores) * outcome.seconds * 1000)
                row = (job.step, job.name, outcome.verdict.counts_as, len(cores))
                times = (f"{each:.2f}" for each in (began, outcome.seconds, outcome.cpu_seconds))
                print(*row, *times, sep="\t", file=self.table)
        finally:
            shutil.rmtree(scratch, ignore_errors=True)

    def note(self, job: Job, outcome: Outcome, scratch: Path) -> None:
        verdict = outcome.verdict
        self.counts[verdict.counts_as] += 1
        line = f"{verdict.word:7} {outcome.seconds:5.1f} s  {job}"
        line += f": {verdict.remark}" if verdict.remark else ""
        shown = indented_end(outcome.output, 1000) if self.verbose else []
        if verdict.counts_as == "failed":
            log = self.folder / re.sub(r"[^\w.]+", "-", f"{len(self.failures) + 1} {job}")[:200]
            log.mkdir()
            (log / "output.log").write_text(outcome.output)
            keep_small_files(scratch, log)
            self.failures.append((line, outcome.output))
            shown = [*(shown or indented_end(outcome.output, 30)), f"    Its logs are in {log}"]
        if verdict.notice:
            self.notices.append(f"Notice: {job}: {verdict.notice}")
        print(f"[{self.counts.total()}/{self.total}] {line}", *shown, sep="\n", flush=True)

    def finish(self) -> bool:
        """Whoever is shown only the last lines still learns what failed, and how."""
        if self.total > 100:
            for line, output in self.failures[:5]:
                print(f"=== {line}", *indented_end(output, 60), sep="\n")
        for notice in self.notices:
            print(notice)
        spent = ", ".join(f"{step} {ms / 1000:.0f}" for step, ms in self.core_seconds.most_common())
        print(f"It took {time.monotonic() - self.began:.0f} s. Core-seconds: {spent}")
        print(f"The results are in {self.folder}")
        if self.failures:
            print("The following tests FAILED:", *(line for line, _ in self.failures), sep="\n\t")
        # A job that the runner itself could not start or judge has no verdict, and counts as failed.
        passed, skipped = self.counts["passed"], self.counts["skipped"]
        print(f"{passed} passed, {self.total - passed - skipped} failed, {skipped} skipped")
        return passed + skipped == self.total
