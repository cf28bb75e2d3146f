#!/usr/bin/env bash
# The disk that takes a job's output is full, or says so only at a sync. Under each launcher, the job must give 1 and keep its checkpoint.
source "$(dirname "$0")/../harness/tellers.sh"
compile failed_sync.so gcc -shared -fPIC "$here/failed_sync.c"
with_tellers <<'END'
sh("mkdir small; mount -t tmpfs -o size=1m none small")
make_pool(3, 3)
quota = f"LD_PRELOAD={folder}/failed_sync.so"
for what, line in {
    "a local job": "landfall run -n 2 --restart ./teller >/dev/full",
    "a result that is not flushed": "MANNER=unflushed landfall run -n 2 ./teller >/dev/full",
    "shaped links": "landfall run -n 2 --link 1gbit ./teller >/dev/full",
    "ssh": "landfall run --hosts hosts --restart ./teller >/dev/full",
    "a rank's own file": "landfall run -n 2 sh -c 'exec ./teller >/dev/full'",
    "a failed sync of a local job": f"{quota} landfall run -n 2 ./teller >out",
    "a failed sync over ssh": f"{quota} landfall run --hosts hosts ./teller >out",
}.items():
    start_afresh()
    end()
    expect_failure(what, status_of(spawn(f"{line} 2>>errors.log")))

for options in "-n 2", "--hosts hosts":
    if (status := status_of(spawn(f"{quota} landfall run {options} echo result >out 2>>errors.log"))) != 1:
        bug(f"with {options}, a job without `finish` gave {status} after a failed sync")
    start_afresh()
    end()
    spawn(f"landfall run {options} env MANNER=unended ./teller >/dev/full 2>errors").wait()
    if "RESULT" not in read("errors") and not has_a_checkpoint():
        bug(f"with {options}, a result without a line's end is lost with the checkpoint")

for number, options in enumerate(("", "--restart")):
    start_afresh()
    detach(options, f"small/run{number}")
    sh("cat /dev/zero >small/filler 2>/dev/null || true")
    tell()
    within(20, lambda: not sh("pgrep -x teller || true"))
    sh("rm small/filler")
    if not has_a_checkpoint():
        bug(f"a detached job {options} has deleted its checkpoint, with no room for its result")
    if (status := attach()[0]) in (0, None):
        bug(f"a detached job {options} gave {status}")
holds("each job failed, and kept its checkpoint")
END
