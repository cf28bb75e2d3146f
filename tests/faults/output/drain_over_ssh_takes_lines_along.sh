#!/usr/bin/env bash
# A job over ssh that is not detached. The host that is drained has a slow link, so its rank's last lines are still on their way when the
# rank leaves. Once the drain has succeeded, the host is switched off. Every line must be left. CONTROL: the link is fast.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(3, 3)
job = launch(f"landfall run --hosts hosts --job-dir job --min-ranks 1 -- {TELLER}")
need(take_steps(), "the job takes no steps")
if not CONTROL:
    sh("ip netns exec h2 tc qdisc add dev eth0 root tbf rate 400kbit burst 4kb latency 100ms")
print_in_each_step(2500)
need(take_steps(1), "the job takes no steps on the slow link")
succeed(begin("drain", [2]))
power_off(2)
print_in_each_step(0)
need(take_steps(), "the job has not gone on")
end()
expect_all(status_of(job, 60), text(), range(3))
holds("every line is left")
END
