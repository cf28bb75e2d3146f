#!/usr/bin/env bash
# The shared disk with a detached job's folder is full. `add`, `status` and `abort` must work. Afterwards, commands must say that it has ended.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
sh("mkdir small; mount -t tmpfs -o size=1m none small")
make_pool(4, 3)
detach("--min-ranks 2 --max-ranks 4", "small/run")
sh("cat /dev/zero >small/filler 2>/dev/null || true")
for words in f"add small/run {address(3)}", "status small/run", "abort small/run --code 5":
    if status_of(spawn(f"landfall {words} >out 2>errors.log")) != 0:
        bug(f"`{words}` has failed: {read('errors.log')}")
if not within(20, lambda: not sh("pgrep -x -r D,R,S teller || true")):
    bug("the job runs on")

sh("rm small/filler")
start_afresh()
detach("--min-ranks 2", "run")
end()
need(attach("run")[0] == 0, "the second job has failed")
for words in "status run", "abort run", f"drain run {address(1)}":
    spawn(f"landfall {words} 2>errors.log").wait()
    if "has ended with the status 0" not in read("errors.log"):
        bug(f"on an ended job, `{words}` says: {read('errors.log')}")
holds("each command worked, or gave the cause")
END
