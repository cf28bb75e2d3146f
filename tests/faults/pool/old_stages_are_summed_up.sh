#!/usr/bin/env bash
# A script of size 2,048 runs 28 stages. Then the supervisor and a rank are killed, and that rank's script passes through all of them
# again. The new supervisor must be no larger than the first was after 12 stages. In a second job, a program gives 3 after the
# first stage, and its script goes on. That must still count 10 stages later.
source "$(dirname "$0")/../harness/base.sh"
mkdir disk
build aging -O2
steps aging_job <<'END'
week = Week(size=2048, script=SCRIPT.replace("$(tail -n 1 stages)", "0"))
week.reach_stage(12)
young = usage("", find("supervisor")[0][1])[" MB"]
week.reach_stage(28)
week.hold()
week.takeover()
old = usage("", find("supervisor")[0][1])[" MB"]
views = week.views
os.kill(find("./aging")[0][1], signal.SIGKILL)
week.wait(lambda: week.members < RANKS or week.views > views + 3, "a view after the kill")
week.await_work()
week.finish()
if old > 1.2 * young:
    bug(f"the supervisor has grown from {young} to {old} MB")

Path("failing").write_text("for s in $(seq 0 10); do LANDFALL_STAGE=s$s ./aging $s $((s == 0 && LANDFALL_RANK == 1 ? 3 : 0)); done")
job = subprocess.run("landfall run --hosts hosts --restart -- sh failing".split(), capture_output=True, text=True)
if job.returncode != 3 or "went on after a program had failed" not in job.stderr:
    bug(f"a failure in the first stage left the status {job.returncode}: {job.stderr}")
holds(f"the supervisor had {young} MB and then {old}, and the old failure counted")
END
