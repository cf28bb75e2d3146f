#!/usr/bin/env bash
# V14. The disk of the job folder is full when rank 1 aborts with status 3, under landfall run --restart. The
# launcher must exit with 3 and restart nothing. CONTROL=1: the disk has room.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
sh("mkdir disk && mount -t tmpfs -o size=1m none disk")
with open("rank.sh", "w") as script:
    script.write("""echo "$LANDFALL_RANK" >>starts; mkfifo "in$$"
        { echo '1 view'; while [ ! -e go ]; do sleep 0.05; done; [ "$LANDFALL_RANK" != 1 ] || echo '2 abort 3'; sleep 60; } >"in$$" &
        exec ./rank <"in$$" """)
launcher = Process("launcher", Host(), ["landfall", "run", "-n", "3", "--restart", "--job-dir", "disk/job", "--", "sh", "rank.sh"],
                   {"LANDFALL_JOIN_TIMEOUT": "10"})
need(until(lambda: sum(" 1 ok 1 " in line for line in launcher.lines) == 3, 20), "the job did not start")
if not CONTROL:
    subprocess.run("cat /dev/zero >disk/filler", shell=True, stderr=subprocess.DEVNULL)
sh("touch go")
began = time.monotonic()
until(lambda: launcher.status() is not None, 60)
took, restarts = time.monotonic() - began, len(open("starts").readlines()) - 3
text = f"{restarts} restarts, and the launcher's status was {launcher.status()} after {took:.1f} s"
holds(text) if restarts == 0 and launcher.status() == 3 and took < 5 else bug(text)
END
