"""A launcher that runs `landfall replay`, and what it prints."""

import json
import re
import subprocess
import threading

from scenarios.harness.process import Line
from scenarios.harness.system import now, shell, until
from scenarios.harness.verdict import expect, need


def digest_of(generate: str) -> str:
    """It does not depend on the tasks' work, so one rank finds it quickly."""
    report = shell(f"{generate} --work-scale 0.001 | landfall replay - --ranks 1 --json")
    return str(json.loads(report)["digest"])


class Launch:
    def __init__(self, command: str) -> None:
        self.lines: list[Line] = []
        self.process = subprocess.Popen(
            f"exec {command}",
            shell=True,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()

    def _read(self) -> None:
        for text in self.process.stdout or ():
            self.lines.append(Line(now(), text))
            print(f"{now() - self.lines[0].at:7.3f} {text[:300].rstrip()}")

    def wait(self, pattern: str, since: float = 0, seconds: float = 90) -> Line:
        def found() -> list[Line]:
            return [
                line for line in self.lines if line.at > since and re.search(pattern, line.text)
            ]

        until(lambda: found() or self.process.poll() is not None, seconds)
        expect(found(), f"the job never said '{pattern}'")
        return need(found(), "it cannot go on")[0]

    def expect_to_finish(self, digest: str) -> None:
        report = json.loads(self.wait('"digest"', seconds=300).text.partition(" ")[2])
        expect(report["digest"] == digest, "the digest is wrong")
        expect(self.process.wait() == 0, f"the launcher's status is {self.process.returncode}")
