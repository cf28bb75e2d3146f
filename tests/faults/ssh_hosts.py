"""Four hosts in network namespaces, each with a real sshd, and jobs of launcher/wave.c on them."""

import contextlib
import os
import re
import signal
import subprocess
import time
from pathlib import Path

from verdicts import need

HOSTS = range(4)
LAUNCHER = "198.18.7.250"
SMALL = {"WAVE_ROWS": 4, "WAVE_WIDTH": 256, "WAVE_NAP_US": 20000, "WAVE_SAVE": 5}
folder = Path.cwd()


def sh(line: str) -> str:
    return subprocess.check_output(["sh", "-ec", line], text=True)


def address(host: int) -> str:
    return f"198.18.7.{host + 1}"


def configure_ssh(*lines: str) -> None:
    with open("home/.ssh/config", "a") as file:
        print(*lines, sep="\n", file=file)


def boot(host: int) -> None:
    sh(f"""mkdir tmp{host}; ip netns add h{host}
           ip link add v{host} master br0 up type veth peer name eth0 netns h{host}
           ip -n h{host} addr add {address(host)}/24 dev eth0
           ip -n h{host} link set eth0 up; ip -n h{host} link set lo up""")
    Path(f"sshd{host}.conf").write_text(
        f"ListenAddress {address(host)}\nHostKey {folder}/hostkey\nPidFile none\nUsePAM no\n"
        f"StrictModes no\nPasswordAuthentication no\nSetEnv TMPDIR={folder}/tmp{host}\n"
    )
    start_sshd(host)


def start_sshd(host: int) -> None:
    """If there is a folder "disk", the host sees one of its own in place of that."""
    sh(f"""rm -f sshd{host}; mkdir -p disk{host}
           ip netns exec h{host} sh -ec '[ ! -d disk ] || mount --bind disk{host} disk
               exec /usr/sbin/sshd -E {folder}/sshd{host} -f {folder}/sshd{host}.conf'
           timeout 30 sh -c 'until grep -qs listening sshd{host}; do sleep 0.05; done'""")


def make_hosts() -> None:
    """The mounts are private, so the machine's own users and keys are not touched."""
    os.makedirs("home/.ssh", mode=0o700)
    users = f"root:x:0:0::{folder}/home:/bin/sh\nsshd:x:990:65534::/run/sshd:/bin/false\n"
    Path("passwd").write_text(users)
    configure_ssh("StrictHostKeyChecking no", "UserKnownHostsFile /dev/null", "LogLevel ERROR")
    configure_ssh("KexAlgorithms curve25519-sha256")
    sh(f"""mount -t tmpfs none /run; mkdir /run/sshd /run/netns; mount --bind passwd /etc/passwd
           ssh-keygen -qt ed25519 -N '' -f hostkey
           ssh-keygen -qt ed25519 -N '' -f home/.ssh/id_ed25519
           cp home/.ssh/id_ed25519.pub home/.ssh/authorized_keys
           echo 1 >/proc/sys/net/ipv4/conf/all/arp_ignore
           ip link add br0 address 02:00:00:00:00:01 up type bridge
           ip addr add {LAUNCHER}/24 dev br0""")
    for host in HOSTS:
        boot(host)
    Path("hosts").write_text("".join(f"{address(host)} slots=2\n" for host in HOSTS))


def pids(host: int) -> list[int]:
    return [int(pid) for pid in sh(f"ip netns pids h{host}").split()]


def signal_process(host: int, word: str, number: int) -> None:
    """Signals the host's first process that has that argument, if any."""
    for pid in sorted(pids(host)):
        with contextlib.suppress(OSError):
            if word in Path(f"/proc/{pid}/cmdline").read_text().split("\0"):
                return os.kill(pid, number)


def running_ranks() -> int:
    return int(sh("pgrep -cx -r D,R,S,T wave || true"))


def cut_launcher() -> None:
    rule = "add table ip cut; add chain ip cut i { type filter hook input priority 0; }; add rule ip cut i"
    sh(f"nft '{rule} iifname br0 drop'")
    for host in HOSTS:
        sh(f"ip netns exec h{host} nft '{rule} ip saddr {LAUNCHER} drop'")


def heal_launcher() -> None:
    sh("nft delete table ip cut")
    for host in HOSTS:
        sh(f"ip netns exec h{host} nft delete table ip cut")


def power_off(host: int) -> None:
    sh(f"ip link set v{host} nomaster")
    for _ in range(2):  # The second round takes what was forked during the first.
        for pid in pids(host):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)


def answers(text: str) -> set[str]:
    return set(re.findall(r"step [1-9]\d* digest \w+|RESULT \w+", text))


class Job:
    """A run of the solver, whose answers must be those of a run on one rank."""

    def __init__(self, options: str, log: str = "job.log", **settings: object) -> None:
        values = {name: str(value) for name, value in {**SMALL, **settings}.items()}
        slow = ("WAVE_FOLDER", "WAVE_NAP_US", "WAVE_QUIET", "WAVE_LINGER_US")
        alone = {name: value for name, value in values.items() if name not in slow}
        alone["LANDFALL_SIZE"] = "1"
        self.truth = answers(subprocess.check_output(["./wave"], env=alone, text=True))
        self.log = Path(log)
        command = ["landfall", "run", "--hosts", "hosts", *options.split(), "--", "env"]
        command += [*(f"{name}={value}" for name, value in values.items()), f"{folder}/wave"]
        with self.log.open("w") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=output)

    def attach(self, job_dir: str) -> None:
        """From now on, the log and the status are those of `landfall attach`."""
        with self.log.open("w") as output:
            command = ["landfall", "attach", job_dir]
            self.process = subprocess.Popen(command, stdout=output, stderr=output)

    def text(self) -> str:
        return self.log.read_text(errors="replace")

    def reach(self, words: str) -> None:
        end = time.monotonic() + 30
        while words not in self.text() and time.monotonic() < end:
            time.sleep(0.03)
        need(words in self.text(), f"the job never said '{words}': {self.text()}")

    def wait(self, seconds: float) -> int | None:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(seconds)
        return self.process.returncode

    def mistakes(self) -> list[str]:
        text = self.text()
        wrong = [*answers(text) - self.truth, *re.findall(r".*(?:BUG|terminate called).*", text)]
        views: dict[str, str] = {}
        for number, members in re.findall(r"view (\d+) members(.*)", text):
            if views.setdefault(number, members) != members:
                wrong.append(f"view {number} differs")
        saves = [(float(t), int(s)) for t, s in re.findall(r"([\d.]+) pid \d+ saved (\d+)", text)]
        began = {}
        events = r"([\d.]+) pid (\d+) (?:view \d+|restored state [01] step (\d+))"
        for when, pid, step in re.findall(events, text):
            if not step:
                began[pid] = float(when)
            elif any(at < began[pid] - 0.02 and saved > int(step) for at, saved in saves):
                wrong.append(f"{pid} restored step {step}, older than a confirmed save")
        return wrong

    def outcome(self, seconds: float) -> tuple[bool, str]:
        """Whether it ends well by then, and what was seen."""
        status = self.wait(seconds)
        wrong = self.mistakes()
        said = re.findall(r"^landfall: (.*)", self.text(), re.MULTILINE)
        seen = f"the launcher gave {status} {wrong or ''}; it said {said[:2] + said[2:][-1:]}"
        return status == 0 and "RESULT" in self.text() and not wrong, seen
