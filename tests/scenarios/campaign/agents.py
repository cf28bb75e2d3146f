"""A job under `landfall agent`, whose hosts are also drained and added."""

import shutil
import signal
import subprocess
from pathlib import Path
from time import sleep

from scenarios.campaign.blows import LISTED_HOSTS, MEMBER, PATIENCE, Campaign
from scenarios.harness.network import address
from scenarios.harness.system import attempt, now, until
from scenarios.harness.verdict import need

DRAIN_SECONDS = 40

PLANNED = ["drain", "drain_two", "notice", "grow"]
FAULTS = ["crash", "hang", "power_cut", "reboot", "freeze", "cut", "lose_supervisor", "hiccup"]
MIXED = ["drain_amid_a_fault", "fault_after_a_drain", "two_in_turn", "outage"]
GREAT = ["two_at_once", "blackout", "shutdown"]  # They need a folder.


class UnderAgents(Campaign):
    leader = "supervisor"

    def __init__(self, seed: int, levels: str) -> None:
        super().__init__(seed, levels)
        slots, spares = self.dice.choice([1, 1, 2]), self.dice.choice([0, 1])
        self.founders = (LISTED_HOSTS - spares) * slots
        hosts_file = Path("hosts.txt").resolve()
        hosts_file.write_text("".join(f"{address(host)} slots={slots}\n" for host in self.hosts))
        recovery = f"--max-ranks {self.founders + 1}" + " --spare-hosts 1" * spares
        recovery += self.dice.choice(["", " --restart --max-restarts 100"])
        self.options = f"--hosts {hosts_file} --job-dir job --min-ranks 2 {recovery}"
        self.summary += f", {recovery}"

    def draw_blows(self) -> list[str]:
        rare = MIXED + ([] if self.levels == "memory" else GREAT)
        drawn = (
            self.dice.sample(PLANNED, 2) + self.dice.sample(FAULTS, 3) + [self.dice.choice(rare)]
        )
        return self.dice.sample(drawn, len(drawn))

    def launch(self) -> None:
        self.hosts, self.ranks = list(range(LISTED_HOSTS)), self.founders
        super().launch()
        # Commands use this copy, however old it gets.
        need(until((self.site.disk(0) / "job/remote-launch").exists, 30), "there is no job folder")
        shutil.rmtree("job", ignore_errors=True)
        subprocess.check_call(["cp", "-a", self.site.disk(0) / "job", "job"])

    def start(self, host: int) -> None:
        command = f"landfall agent {self.options} --host {address(host)} -- {MEMBER}"
        self.site.started[host] = self.site.start(host, command)

    def drain_off(self, hosts: list[int]) -> None:
        began = self.harm("drain", hosts)
        names = " ".join(map(address, hosts))
        result = attempt(f"landfall drain job {names} --within {DRAIN_SECONDS}", PATIENCE)
        said = result.stdout.strip()[-300:]
        self.record.write("drained", hosts=hosts, status=result.returncode, began=began, said=said)
        if result.returncode != 0:
            self.stall("the drain")
        self.site.switch_off(hosts)

    def drain(self, count: int = 1) -> None:
        hosts, began = self.victims(count), now()
        self.drain_off(hosts)
        self.await_work(began)
        self.bring_back(hosts)

    def drain_two(self) -> None:
        self.drain(2)

    def notice(self) -> None:
        (host,) = hosts = self.victims()
        began = self.harm("notice", hosts)
        self.site.started[host].terminate()
        until(lambda: self.site.started[host].poll() is not None, 30)
        self.site.switch_off(hosts)
        self.await_work(began)
        self.bring_back(hosts)

    def grow(self) -> None:
        if LISTED_HOSTS not in self.hosts:
            self.hosts.append(LISTED_HOSTS)
            self.ranks += 1
            self.start(LISTED_HOSTS)

    def lose_supervisor(self) -> None:
        """Only that process dies, which need cost no rank."""
        hosts = [host for host in self.hosts if self.site.processes(host, self.leader)]
        self.harm("leader", need(hosts, "no host has a supervisor"))
        self.site.signal(hosts, signal.SIGKILL, self.leader)
        sleep(5)

    def drain_amid_a_fault(self) -> None:
        drained = self.victims()
        lost = self.victims(besides=drained)
        began = self.lose(lost)
        sleep(self.dice.choice([0, 2, 8]))
        self.drain_off(drained)
        self.await_work(began)
        self.bring_back(drained + lost)

    def fault_after_a_drain(self) -> None:
        """The drain's own save must outlive another host."""
        drained = self.victims()
        self.drain_off(drained)
        lost = self.victims()
        self.await_work(self.lose(lost))
        self.bring_back(drained + lost)

    def blackout(self) -> None:
        """A new job resumes from the folder."""
        self.lose(self.hosts)
        self.launch_again()

    def shutdown(self) -> None:
        """All hosts get a notice. The job saves and fails, and a new one resumes at that step."""
        self.harm("notice", self.hosts)
        for agent in self.site.started.values():
            agent.terminate()
        self.await_exits(30)
        self.launch_again()

    def launch_again(self) -> None:
        self.site.started.clear()
        for host in self.hosts:
            self.site.switch_on(host, "empty")
        self.launch()
