#!/usr/bin/env bash
# A model-made test of O1 and O9. Ranks print their results, nobody reads the launcher's output, and a host loses power.
# Its ranks must fail in about 30 s. PATIENCE is how long to wait, in seconds. CONTROL: the output is read.
limit=300
source "$(dirname "$0")/../harness/ssh.sh"
build program
steps ssh_hosts <<'END'
make_hosts()
line = "landfall run --hosts hosts --stage solve -- sh -c".split()
line += ["./program hello && head -c 20M /dev/zero | tr '\\0' x | fold -w 1000 && sleep 250"]
job = subprocess.Popen(line, stdout=subprocess.DEVNULL if CONTROL else subprocess.PIPE, stderr=open("log", "w"))
sh("timeout 30 sh -c 'until [ -e joined.7 ]; do sleep 0.1; done'; sleep 4")
need(job.poll() is None, "the job has ended")
power_off(1)
began = time.monotonic()
while (took := time.monotonic() - began) < int(os.environ.get("PATIENCE", 42)):
    if "code 255" in Path("log").read_text():
        holds(f"its ranks failed after {took:.0f} s")
    time.sleep(0.2)
bug(f"no rank has failed {took:.0f} s after the host was lost")
END
