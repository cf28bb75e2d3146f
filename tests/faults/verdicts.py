"""How the Python steps of a script end. harness.sh turns the codes into the script's status."""

import os
import threading
import time
from typing import NoReturn

CONTROL = os.environ.get("CONTROL", "0") != "0"
BEGAN = time.monotonic()
_printing = threading.Lock()


def note(text: str) -> None:
    with _printing:
        print(f"{time.monotonic() - BEGAN:6.2f} {text}"[:400], flush=True)


def _end(word: str, text: str, code: int) -> NoReturn:
    _printing.acquire()
    print(f"{word}: {text}", flush=True)
    os._exit(code)


def holds(text: str) -> NoReturn:
    _end("OK", text, 40)


def bug(text: str) -> NoReturn:
    _end("BUG", text, 41)


def broken(text: str) -> NoReturn:
    _end("HARNESS", text, 42)


def need(condition: object, text: str) -> None:
    if not condition:
        broken(text)
