#!/usr/bin/env bash
# V14. A job under landfall run --restart has made 2,000 commits, and rank 1 aborts with status 3. Opening a file takes
# it 0.5 ms, as on a network file system. The launcher must exit with 3 and restart nothing. CONTROL=1: 20 commits.
source "$(dirname "$0")/../harness/keepers.sh"
scenario <<'END'
with open("rank.sh", "w") as script:
    script.write(f"""echo "$LANDFALL_RANK" >>starts; mkfifo "in$$"
        {{ echo '1 view'; sleep 2; echo '2 commit 1 {20 if CONTROL else 2000}'; while [ ! -e go ]; do sleep 0.05; done
          [ "$LANDFALL_RANK" != 1 ] || echo '3 abort 3'; sleep 90; }} >"in$$" &
        [ "$LANDFALL_RANK" != 1 ] || slow='strace -D -f --seccomp-bpf -qq -o /dev/null -e trace=openat -e inject=openat:delay_enter=500'
        exec $slow ./rank <"in$$" """)
launcher = Process("launcher", Host(), ["landfall", "run", "-n", "3", "--restart", "--job-dir", "job", "--", "sh", "rank.sh"],
                   {"LANDFALL_JOIN_TIMEOUT": "10"})
need(until(lambda: sum(" 2 ok" in line for line in launcher.lines) == 3, 50), "the job did not make its commits")
sh("touch go")
began = time.monotonic()
until(lambda: launcher.status() is not None, 40)
took, restarts = time.monotonic() - began, len(open("starts").readlines()) - 3
text = f"{restarts} restarts, and the launcher's status was {launcher.status()} after {took:.1f} s"
holds(text) if restarts == 0 and launcher.status() == 3 and took < 5 else bug(text)
END
