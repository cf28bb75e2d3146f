"""Drives rank.cpp. A completion's line is `done VERB NUMBER PEER CODE DETAIL`."""

from collections.abc import Iterable

from scenarios.harness.job import PORT, Job
from scenarios.harness.network import address
from scenarios.harness.process import Line, Process
from scenarios.harness.system import until


class Rank(Process):
    def prepare(self) -> list[str]:
        return ["incarnations_rank"]

    @property
    def generation(self) -> int:
        return int(self.log("joined")[0].words[1])

    @property
    def was_replaced(self) -> bool:
        """Whether it has been told so: by an event, or by `join` if that had not returned."""
        refusals = self.log("join-failed")
        return bool(self.log("event replaced")) or any(
            "newer process" in one.text for one in refusals
        )

    def received(self, sender: Process, since: float = 0) -> list[float]:
        """When it completed receives of that process's messages."""
        lines = self.log("done receive", since)
        return [line.at for line in lines if line.words[4:6] == ["ok", str(sender.id)]]


def code_of(completion: Line | None) -> str:
    return completion.words[4] if completion else "pending"


def reaches(sender: Rank, receiver: Rank) -> bool:
    """Starts a stream of messages, and says whether one arrives within 12 s."""
    began = sender.tell(f"keep_sending {receiver.rank}")
    receiver.tell(f"keep_receiving {sender.rank}")
    return bool(until(lambda: receiver.received(sender, began), 12))


def losses(ranks: Iterable[Rank]) -> list[Line]:
    return sorted(line for rank in ranks for line in rank.log("event lost"))


def start_on_spare_host(job: Job[Rank], rank: int) -> Rank:
    """On the network's last host, with only its own line of the hosts file changed."""
    spare = job.network.hosts[-1]
    return job.start(rank, spare, LANDFALL_HOSTS=job.hosts_file({rank: f"{address(spare)}:{PORT}"}))
