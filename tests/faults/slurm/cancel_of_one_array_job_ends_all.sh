#!/usr/bin/env bash
# A model-made test of O11 and K1. The recipe runs as an array of two jobs, each with checkpoints in memory. The last one is
# cancelled, and the other must go on. CONTROL: the first one is cancelled.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 2 20000
chmod 755 .  # munged wants every folder above its socket to be open.
cat >operate <<'END'
sbatch --array=0-1 --nodes=2 --output=%a.log "$CHECKOUT/examples/slurm/job.sbatch" \
  landfall replay graph.csv --workers 1 --checkpoint-every 0.1
within 30 has 0.log 'saved [0-9]' && within 30 has 1.log 'saved [0-9]' || exit 2
if control; then cancelled=1_0 other=1_1; else cancelled=1_1 other=1_0; fi
has_ended() { ! squeue -h -t running -o %i | grep -qx "$1"; }
scancel $cancelled && within 10 has_ended $cancelled || exit 2
! within 4 has_ended $other || exit 3
END
export -f within has control
"$CHECKOUT/scripts/with-slurm" bash operate
case $? in
  0) holds "the other job goes on" ;;
  3) bug "the job that nobody cancelled has ended too: $(first 0.log 'srun: error')" ;;
  *) broken "the jobs did not run" ;;
esac
