"""Checks every fenced block of a page of the manual. A comment on the line before it says how:

<!-- file NAME -->       The reader saves it under that name.
<!-- prints -->          The commands before it print each of these lines, apart from times.
<!-- from PATH -->       Each of its lines, but for "// ...", stands in that file of the checkout.
<!-- tested by PATH -->  That test covers it.

A block of sh with no such comment is run in a shell of its own, and must succeed.
"""

import os
import re
import subprocess
from pathlib import Path

from verdicts import bug, holds

CHECKOUT = Path(os.environ["CHECKOUT"])
BLOCK = re.compile(
    r"^(?:<!-- (file|prints|from|tested by) ?(\S*) -->\n)?```(\w*)\n(.*?)^```$",
    re.MULTILINE | re.DOTALL,
)


def run(commands: str) -> str:
    # A file, since a detached job would keep a pipe open.
    log = Path("commands.log")
    with log.open("w") as output:
        shell = ["bash", "-e", "-o", "pipefail", "-c", commands]
        status = subprocess.call(shell, stdout=output, stderr=output)
    if status != 0:
        bug(f"{commands!r} gave {status}: {log.read_text()[-500:]!r}")
    return log.read_text()


def plain(text: str) -> str:
    return re.sub(r"[\d.]+ m?s\b", "", re.sub(" +", " ", text.strip()))


def expect_lines(block: str, text: str, source: str) -> None:
    for line in block.splitlines():
        if line.strip() != "// ..." and plain(line) not in plain(text):
            bug(f"{line!r} is not in {source}")


def follow(page: str) -> None:
    blocks = BLOCK.findall((CHECKOUT / page).read_text())
    output = ""
    for mark, path, language, block in blocks:
        if mark == "file":
            Path(path).write_text(block)
        elif mark == "prints":
            expect_lines(block, output, repr(output[-500:]))
        elif mark == "from":
            expect_lines(block, (CHECKOUT / path).read_text(), path)
        elif mark == "tested by":
            if not (CHECKOUT / path).exists():
                bug(f"there is no test {path}")
        elif language == "sh":
            output = run(block)
        else:
            bug(f"nothing checks {block!r}: see tests/faults/manual_pages.py")
    if not blocks:
        bug(f"{page} has no blocks")
    holds(f"{len(blocks)} blocks of {page} are right")
