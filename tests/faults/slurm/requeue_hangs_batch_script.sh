#!/usr/bin/env bash
# A model-made test of O11. The job is requeued. Once its ranks have ended, the recipe must remove its folder and end.
# CONTROL: it is cancelled.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 20000
chmod 755 .  # munged wants every folder above its socket to be open.
cat >operate <<'END'
sbatch --nodes=2 --output=log "$CHECKOUT/examples/slurm/job.sbatch" \
  landfall replay graph.csv --workers 1 --checkpoint-every 0.1 --checkpoint-dir saves
within 30 has log 'saved [0-9]' || exit 2
if control; then scancel 1; else scontrol requeue 1; fi || exit 2
within 10 test ! -e landfall-1.0 && exit 0
pgrep -x scancel >/dev/null && exit 3
exit 4
END
export -f within has control
"$CHECKOUT/scripts/with-slurm" bash operate
case $? in
  0) holds "the folder is removed" ;;
  3) bug "after 10 s the folder is there, and the batch script still waits for scancel" ;;
  4) bug "the folder is left" ;;
  *) broken "the job did not run" ;;
esac
