#!/usr/bin/env bash
# A model-made test of running.md#slurm. Rank 0 is killed, and its restarted script misses the stage. It stores the results while it
# is throttled as cpulimit does, running for 3 ms in each 100. It must be left to finish. CONTROL: it is not throttled.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 3 600
chmod 755 .  # munged wants every folder above its socket to be open.
cat >store.py <<'END'
import time
for part in range(50):
    time.sleep(1)
    print("stored part", part, flush=True)
print("all is stored")
END
cat >throttle.py <<'END'
import os, signal, sys, time
try:
    while True:
        os.kill(int(sys.argv[1]), signal.SIGSTOP); time.sleep(0.097)
        os.kill(int(sys.argv[1]), signal.SIGCONT); time.sleep(0.003)
except ProcessLookupError:
    pass
END
cat >script <<'END'
#!/bin/sh
echo $$ >"pid.$SLURM_PROCID"
[ -n "$LANDFALL_RESTARTED" ] || LANDFALL_STAGE=solve exec landfall replay graph.csv --workers 1 --checkpoint-every 0.1
until [ -e solved ]; do sleep 0.2; done
exec python3 store.py
END
chmod +x script
cat >operate <<'END'
RESTARTS=1 sbatch --wait --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
job=$!
within 30 has log 'saved [0-9]' && kill -s KILL "$(<pid.0)" || exit
within 60 have_ended 1 2 || exit
touch solved
control || python3 throttle.py "$(<pid.0)"
wait $job
END
export -f within has have control
"$CHECKOUT/scripts/with-slurm" bash operate
status=$?
has log 'stored part' || broken "the script never came to its last step"
{ ((status == 0)) && has log 'all is stored'; } || bug "the job gave $status, after '$(last log 'stored part')': $(last log '^landfall: ')"
holds "the results are stored"
