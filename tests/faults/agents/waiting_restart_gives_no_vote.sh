#!/usr/bin/env bash
# In a detached job of four hosts with only --restart, the supervisor's host is lost. Work resumes on three, while a restart waits for
# that host. Then the next supervisor's is lost. Two of three are a majority. CONTROL: the second loss is left out.
source "$(dirname "$0")/../harness/ssh.sh"
on_a_pool <<'END'
make_pool(4, listed=4)
sh(f"landfall run --detach --job-dir job --hosts hosts --restart -- {BOTH_LEVELS}")
job = launch("landfall attach job")
expect_work_on(range(4))
expect(lambda: "took 12" in text(), "work after the first save")
power_off(0)
expect_work_on(range(1, 4))
heir = int(re.findall(r"\.(\d+) has taken over", text())[-1]) - 1
if not CONTROL:
    power_off(heir)
    expect_work_on({1, 2, 3} - {heir}, 40)
holds("; ".join(said()))
END
