#!/usr/bin/env bash
# Three racks have two hosts each. One host of the third comes by `landfall add`. Then that rack loses power. The two copies of
# each part must have been in different racks. With CONTROL=1, the hosts file lists that host as a spare.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(7, listed=0)
rows = [f"{address(host)},Row {rack}\n" for host, rack in enumerate("aacbbbc")]
Path("hosts").write_text("host,rack\n" + "".join(rows if CONTROL else rows[:6]))
solver = SOLVER.replace("WAVE_SAVE=9999", "WAVE_SAVE=5")
job = launch(f"landfall run --job-dir job --hosts hosts {'--spare-hosts 1' * CONTROL} --min-ranks 3 -- {solver}")
expect_work_on(range(6))


def add(line: str) -> subprocess.Popen[str]:
    return subprocess.Popen(["landfall", "add", "job", line], stderr=subprocess.PIPE, text=True)


succeed(add(f'{address(6)} rack="Row c"'))
succeed(begin("drain", [5]))
expect_work_on([0, 1, 2, 3, 4, 6])
saves = text().count("saved")
expect(lambda: text().count("saved") >= saves + 12, "a save on the new host")
power_off(2)
power_off(6)
expect_work_on([0, 1, 3, 4])
if "bad_checkpoint" in text():
    bug("the checkpoint was lost with one rack")
fail(add(address(7)), "has no rack")
fail(add(f'{address(7)} rack="row c"'), "one rack or two")
fail(add(f'{address(1)} rack="Row b"'), "in two racks")
finish(job)
holds("; ".join(said()))
END
