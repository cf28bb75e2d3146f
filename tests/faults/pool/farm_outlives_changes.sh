#!/usr/bin/env bash
# examples/farm.cpp grows, has a host drained and a rank killed. It must steal work, show its shots in a trace, and give the right sum.
source "$(dirname "$0")/../harness/ssh.sh"
build ../../../examples/farm
steps ssh_hosts changing_pool <<'END'
SHOTS = 4000
make_pool(4, listed=2)
job = launch(f"landfall run --job-dir job --hosts hosts --max-ranks 3 --restart -- {folder}/farm {SHOTS}")

def traced_ranks():
    sh("rm -f trace.json; landfall trace job --seconds 0.5 -o trace.json 2>/dev/null || touch trace.json")
    need(job.poll() is None, f"the job has ended too soon: {text()}")
    return {int(pid) - 1 for pid in re.findall(r'"name":"shot \d+".*"pid":(\d+)', Path("trace.json").read_text())}

expect(lambda: traced_ranks() == {0, 1}, "the shots of two ranks")
succeed(begin("add", [2, 3]))
expect(lambda: traced_ranks() == {0, 1, 2}, "the shots of three ranks")
succeed(begin("drain", [0]))
sh("kill -KILL $(pgrep -ox farm)")
expect(lambda: job.poll() is not None, "the job's end", 90)
sums = re.findall(r"sum (\d+), stolen ([1-9]\d*)", text())
if job.returncode != 0 or [int(each) for each, _ in sums] != [sum(shot * shot for shot in range(SHOTS))]:
    bug(f"the job gave {job.returncode}: {text()[-600:]}")
holds(f"{sums[0][1]} shots were stolen; {'; '.join(said())}")
END
