"""A job whose ranks are started by hand. Only this file knows how they are named and replaced."""

import itertools
import os
import secrets
import subprocess
import tempfile
import threading
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Generic, Self, TypeVar

from scenarios.harness.network import ROUTER_ADDRESS, Network, address
from scenarios.harness.process import Process
from scenarios.harness.system import until
from scenarios.harness.verdict import need

Program = TypeVar("Program", bound=Process)

PORT = 7000
_keeper_ports = itertools.count(6000)


class Job(Generic[Program]):
    """Its ranks meet in a job folder, whose log allows replacements. Rank r runs on host r."""

    def __init__(
        self, program: type[Program], size: int, network: Network | None = None, /, **env: object
    ) -> None:
        self.program, self.size, self.network = program, size, network or Network()
        self.folder = Path(tempfile.mkdtemp(prefix="job-"))
        self.meeting_folder = self.folder / "job"
        self.env = {"LANDFALL_SIZE": size, "LANDFALL_JOB_DIR": self.meeting_folder} | env
        self.incarnations: list[Program] = []
        self.current: dict[int, Program] = {}
        self._starting = threading.Lock()

    def make_secret(self) -> Path:
        path = self.folder / "secret"
        path.touch(mode=0o600)
        path.write_text(secrets.token_hex(16))
        return path

    def by_hosts(self, lines: Iterable[str] | None = None) -> Self:
        """Has the ranks meet by a hosts file instead, with a keeper that no cut affects."""
        if lines is None and self.network.hosts:
            lines = (f"{address(rank)}:{PORT}" for rank in range(self.size))
        elif lines is None:
            lines = (f"127.0.0.1:{PORT + rank}" for rank in range(self.size))
        self.hosts = list(lines)
        del self.env["LANDFALL_JOB_DIR"]
        self.env["LANDFALL_HOSTS"] = self.hosts_file({})
        self.env.setdefault("LANDFALL_SECRET_FILE", self.make_secret())
        self.env.setdefault("LANDFALL_JOB_ID", self.folder.name)
        self._start_keeper()
        return self

    def hosts_file(self, changed_lines: dict[int, str]) -> str:
        lines = dict(enumerate(self.hosts)) | changed_lines
        with tempfile.NamedTemporaryFile("w", dir=self.folder, delete=False) as file:
            file.writelines(f"{line}\n" for line in lines.values())
        return file.name

    def _start_keeper(self) -> None:
        interface = ROUTER_ADDRESS if self.network.hosts else "127.0.0.1"
        keeper = self._command(f"keeper --port {next(_keeper_ports)}", LANDFALL_INTERFACE=interface)
        line = need(keeper.stdout.readline() if keeper.stdout else "", "the keeper did not start")
        self.env["LANDFALL_KEEPER"] = line.strip().removeprefix("LANDFALL_KEEPER=")

    def _command(self, arguments: str, **more: object) -> subprocess.Popen[str]:
        env = os.environ | {name: str(value) for name, value in (self.env | more).items()}
        words = ["landfall", *arguments.split()]
        return subprocess.Popen(words, env=env, stdout=subprocess.PIPE, text=True)

    def start(
        self, rank: int, host: int | None = None, words: Sequence[str] = (), /, **env: object
    ) -> Program:
        """Starts a process, as a replacement if the rank has had one. `words` lead its command."""
        with self._starting, self.network.inside(rank if host is None else host):
            own = {"LANDFALL_RANK": rank, "LANDFALL_RESTARTED": int(rank in self.current)}
            number = len(self.incarnations) + 1
            process = self.program(self.folder, number, rank, words, self.env | own | env)
            self.incarnations.append(process)
            self.current[rank] = process
        return process

    def start_all(self) -> Self:
        for rank in range(self.size):
            self.start(rank)
        self.await_joins()
        return self

    def await_joins(self, seconds: float = 40) -> None:
        until(lambda: not any(process.is_joining for process in self), seconds)
        for process in self:
            need(process.joined_at, f"rank {process.rank} did not join: {process.last_words}")

    def is_founded(self) -> bool:
        """Whether the log in the job folder has its first entry."""
        return (self.meeting_folder / "log-0").exists()

    def retire(self, ranks: Iterable[int]) -> None:
        """Does a launcher's part for ranks that stay down. A replacement would wait for them."""
        command = self._command(f"retire --dead --ranks {','.join(map(str, ranks))}")
        need(command.wait() == 0, "`landfall retire` failed")

    def others(self, *ranks: int) -> list[Program]:
        return [process for process in self if process.rank not in ranks]

    def __getitem__(self, rank: int) -> Program:
        return self.current[rank]

    def __iter__(self) -> Iterator[Program]:
        return iter(list(self.current.values()))
