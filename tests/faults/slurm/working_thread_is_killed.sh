#!/usr/bin/env bash
# A model-made test of running.md#slurm. Rank 0 is killed, and its restarted script misses the stage. It then stores the results for
# 22 s in one thread, which holds back a child meanwhile. The main thread waits for that child. CONTROL: the child is not held back.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 600
chmod 755 .  # munged wants every folder above its socket to be open.
cat >store.py <<'END'
import os, signal, subprocess, threading, time
packer = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
if os.environ["CONTROL"] == "0":
    packer.send_signal(signal.SIGSTOP)
def store():
    for part in range(22):
        time.sleep(1)
        print("stored part", part, flush=True)
    packer.send_signal(signal.SIGCONT)
    packer.stdin.close()
threading.Thread(target=store).start()
packer.wait()
print("all is stored")
END
cat >script <<'END'
#!/bin/sh
echo $$ >"pid.$SLURM_PROCID"
[ -n "$LANDFALL_RESTARTED" ] || LANDFALL_STAGE=solve exec landfall replay graph.csv --workers 1 --checkpoint-every 0.1
until [ -e solved ]; do sleep 0.2; done
python3 store.py
END
chmod +x script
cat >operate <<'END'
RESTARTS=1 sbatch --wait --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 has log 'saved [0-9]' && kill -s KILL "$(<pid.0)" || exit
within 60 have_ended 1 2 || exit
touch solved
wait $!
END
export -f within has have
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
has log 'stored part' || broken "the script never came to its last step"
{ ((status == 0)) && has log 'all is stored'; } || bug "the job gave $status, after '$(last log 'stored part')': $(last log '^landfall: ')"
holds "the results are stored"
