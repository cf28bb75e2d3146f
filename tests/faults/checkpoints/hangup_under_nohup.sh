#!/usr/bin/env bash
# O4. A job under nohup loses its terminal, and then a rank. It must restart that and finish.
# CONTROL=1: the terminal stays.
source "$(dirname "$0")/../harness/file_server.sh"
build solver
python3 - <<'END' || broken "no terminal"
import os, pty, time
pid, terminal = pty.fork()
if pid == 0:
    os.execvp("bash", ["bash", "--norc", "-i"])
os.write(terminal, b"nohup landfall run -n 3 --restart -- ./solver plain to=100 every=10 ms=50 finish=1 kill=1:60 >job.log 2>&1 &\n")
time.sleep(2)
if os.environ.get("CONTROL", "0") not in ("", "0"):
    time.sleep(8)
END
within 40 has job.log finished && has job.log restarting && holds "the job finished"
bug "$(last job.log .)"
