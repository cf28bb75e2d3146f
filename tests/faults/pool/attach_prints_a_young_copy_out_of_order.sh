#!/usr/bin/env bash
# The first host returns with an empty disk and a slow link, and `attach` follows its copy while that catches up. All lines must
# come, in their order.
# Known issue: lines came before earlier ones
# Rare: the copy must still lack an earlier supervisor's output
# Heavy: it needs megabytes of output
source "$(dirname "$0")/../harness/base.sh"
mkdir disk
build aging -O2
steps aging_job <<'END'
week = Week(RANKS)
sleep(12)
week.ask("drain", 0)
power_off(0)
shutil.rmtree("disk0")
sh("tc qdisc add dev v0 root tbf rate 20mbit burst 64kb latency 50ms")
week.bring_back(0)
week.wait(lambda: len(list(Path("disk0").glob("job/output*"))) > 1, "the new copy")
week.finish()
bug(f"{week.early_lines} lines came before earlier ones") if week.early_lines else holds("all came in order")
END
