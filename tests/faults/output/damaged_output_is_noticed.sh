#!/usr/bin/env bash
# A detached job's `output` is cut, as by logrotate, and then its first host is lost: the other hosts must have every line. If the only
# copy is removed or moved aside, the job must not give 0, nor delete its checkpoint.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(4)
for number, (options, damage) in enumerate((("--restart", "rm -rf {0}"), ("", "mv {0}/output {0}/old"))):
    print_in_each_step(1)
    detach(options, job_dir := f"shared{number}")
    time.sleep(1.5)
    sh(damage.format(job_dir) + " || true")
    need(take_steps(), "the job has not gone on")
    tell()
    status, text = attach()
    expect_failure(f"after `{damage.format(job_dir)}`", status)
    start_afresh()

print_in_each_step(20)
detach("--min-ranks 2")
need(take_steps(30), "no work")
print_in_each_step(1)
os.truncate("disk0/run/output", 0)
need(take_steps(30), "the job has not gone on")
power_off(0)
need(take_steps(seconds=40), "the job has not resumed")
end()
expect_all(*attach(), ranks=(1, 2, 3))
holds("no damage went unnoticed")
END
