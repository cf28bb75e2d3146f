"""A job whose ranks and keepers are started by hand."""

import shutil
import signal
import subprocess
from pathlib import Path
from time import sleep

from scenarios.campaign.blows import LISTED_HOSTS, MEMBER, PATIENCE, Campaign
from scenarios.harness.network import address
from scenarios.harness.system import now, until

FAULTS = ["crash", "hang", "power_cut", "reboot", "freeze", "cut", "hiccup", "two_in_turn"]
KEEPERS_FAULTS = ["keeper_returns", "keeper_sleeps"]


class UnderKeepers(Campaign):
    """Either two ranks' hosts each run a keeper that has no disk, or a further host runs one on a
    job folder that all share."""

    leader = "keeper"

    def __init__(self, seed: int, levels: str) -> None:
        super().__init__(seed, levels)
        self.folder = Path("job").resolve() if seed % 2 else None
        self.keepers = [LISTED_HOSTS] if self.folder else [0, 1]
        settings = self.site.settings
        settings["LANDFALL_SIZE"] = str(self.ranks)
        if self.folder:
            self.folder.mkdir(0o700)
            settings["LANDFALL_JOB_DIR"] = str(self.folder)
        else:
            hosts_file = Path("hosts.txt").resolve()
            hosts_file.write_text("".join(f"{address(host)}:7000\n" for host in self.hosts))
            settings["LANDFALL_HOSTS"] = str(hosts_file)
            settings["LANDFALL_KEEPER"] = ",".join(f"{address(h)}:7100" for h in self.keepers)
        self.summary += ", a keeper on a folder" if self.folder else ", two keepers"

    def draw_blows(self) -> list[str]:
        drawn = self.dice.sample(FAULTS, 3) + ["keeper_returns", self.dice.choice(KEEPERS_FAULTS)]
        return self.dice.sample(drawn, len(drawn))

    def launch(self) -> None:
        super().launch()
        if self.folder:
            subprocess.check_call(["cp", "-a", self.folder, "old-job"])

    def start(self, host: int) -> None:
        """A keeper that starts after the ranks is one of the known issues."""
        if host in self.keepers or not self.site.started:
            for each in [host] if self.site.started else self.keepers:
                self.start_keeper(each)
        own = {
            "LANDFALL_RANK": str(host),
            "LANDFALL_RESTARTED": str(int(host in self.site.started)),
        }
        self.site.started[host] = self.site.start(host, MEMBER, **own)

    def start_keeper(self, host: int) -> None:
        if not self.site.processes(host, self.leader):
            self.site.start(host, f"landfall keeper {self.folder or '--port 7100'}")
            sleep(0.5)

    def await_save(self) -> None:
        """It takes a keeper that has caught up."""
        since = now()

        def has_saved() -> bool:
            return any(save.at > since for save in self.record.read_on().ok("save"))

        if not until(has_saved, PATIENCE, step=0.1):
            self.stall("a confirmed save")

    def keeper_returns(self) -> None:
        """Without a folder, its log is empty. With one, that may have gone back to the start."""
        hosts = self.dice.sample(self.keepers, self.dice.randint(1, len(self.keepers)))
        disk = self.dice.choice(["same", "old", "old"]) if self.folder else "empty"
        self.harm("leader", hosts, disk=disk)
        self.site.signal(hosts, signal.SIGKILL, self.leader)
        sleep(self.dice.uniform(0.1, 8))
        if self.folder and disk == "old":
            shutil.rmtree(self.folder)
            subprocess.check_call(["cp", "-a", "old-job", self.folder])
        for host in hosts:
            self.start_keeper(host)
        self.await_save()

    def keeper_sleeps(self) -> None:
        """Where there are two, the other may take over meanwhile."""
        hosts = [self.dice.choice(self.keepers)]
        self.harm("leader", hosts)
        self.site.signal(hosts, signal.SIGSTOP, self.leader)
        sleep(self.dice.uniform(3, 12))
        self.site.signal(hosts, signal.SIGCONT, self.leader)
        self.await_save()
