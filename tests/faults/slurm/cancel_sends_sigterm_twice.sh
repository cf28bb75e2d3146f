#!/usr/bin/env bash
# A plain `scancel` signals the step and the batch script together, as a time limit does. Each rank must get one SIGTERM, however the
# site tracks processes. CONTROL: only the step is signalled.
source "$(dirname "$0")/../harness/base.sh"
chmod 755 .  # munged wants every folder above its socket to be open.
cp "$here/../launcher/count_sigterms.py" .
cat >operate <<'END'
sbatch --wait --ntasks=2 --output="$PROCTRACK.log" "$CHECKOUT/examples/slurm/job.sbatch" python3 count_sigterms.py &
for rank in 0 1; do within 30 has "$PROCTRACK.log" "$rank: up" || exit; done
if control; then scancel --signal=TERM 1; else scancel 1; fi
for rank in 0 1; do within 20 has "$PROCTRACK.log" "$rank: got"; done
END
export -f within has control
for tracker in pgid linuxproc; do
  PROCTRACK=$tracker "$CHECKOUT/scripts/with-slurm" bash operate >slurm.log 2>&1
  rm -rf landfall-1.0
  has $tracker.log '1: up' || broken "the job did not start with $tracker"
  (($(grep -c 'got 1$' $tracker.log) == 2)) || bug "with $tracker, the ranks $(grep -o 'got.*' $tracker.log | xargs)"
done
holds "each rank got one"
