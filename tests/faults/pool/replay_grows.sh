#!/usr/bin/env bash
# Busy: the ranks compute.
# A graph of two parts runs in a job that grows to five ranks, and then loses the host of a part. The new ranks must get their share.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(5, listed=2)
generate = "landfall generate seismic --ranks 2 --tasks 30000 --block-scale 0.01"
sh(f"{generate} --work-scale 4 | landfall prepare - parts --cores 1 --no-simulate")
truth = sh(f"{generate} --work-scale 0.001 | landfall replay - --ranks 1 --no-simulate --json")
replay = f"{sh('which landfall').strip()} replay parts --workers 1 --memory 64MiB --json"
job = launch(f"landfall run --job-dir job --hosts hosts --min-ranks 2 --max-ranks 6 -- {replay}")
expect(lambda: "2 ranks go on" in text(), "the first view")
succeed(begin("add", [2, 3, 4]))
expect(lambda: "5 ranks go on" in text(), "a view of five")


def seconds_of_work(host: int) -> int:
    return sum(map(int, sh(f"ps -o cputimes= -p {','.join(map(str, pids(host)))} || true").split()))


expect(lambda: min(map(seconds_of_work, (2, 3, 4))) >= 2, "work on each new rank")
succeed(begin("drain", [0]))
power_off(0)
digest = re.findall(r'"digest":"\w+"', truth)[0]
if job.wait(120) != 0 or digest not in text() or "4 ranks go on" not in text():
    bug(f"the job gave {job.returncode}: {text()[-900:]}")
holds("; ".join(re.findall(r"view \d+: .* done", text())))
END
