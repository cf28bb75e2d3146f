#!/usr/bin/env bash
# `landfall drain --within 60` begins just as its own host is cut off for 3 s. A hiccup must cost
# only time. In the control, the drain begins after the hiccup.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
sh(f"landfall run --detach --job-dir run --hosts hosts --min-ranks 2 -- {SOLVER}; cp -a run job")
job = launch("landfall attach job")
expect_work_on(range(4))
cut_launcher()
if not CONTROL:
    drain = begin("drain", [3], "--within 60")
time.sleep(3)
heal_launcher()
if CONTROL:
    drain = begin("drain", [3], "--within 60")
errors = drain.communicate()[1].strip()
if drain.returncode != 0:
    bug(f"the drain gave {drain.returncode}: {errors}")
expect_work_on(range(3))
finish(job)
holds("; ".join(said()))
END
