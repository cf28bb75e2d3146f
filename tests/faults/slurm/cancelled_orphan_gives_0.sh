#!/usr/bin/env bash
# A job with --no-requeue loses its batch script's node, and its agents cancel it. Slurm 22.05 takes a status only from that script.
# CONTROL: the job is cancelled with the node still there.
# Known issue: sbatch --wait gave 0
source "$(dirname "$0")/../harness/hosts.sh"
chmod 755 .  # munged wants every folder above its socket to be open.
cat >operate <<'END'
sbatch --wait --nodes=2 --ntasks-per-node=1 --no-requeue "$CHECKOUT/examples/slurm/job.sbatch" \
  sh -c 'echo $$ >"pid.$SLURMD_NODENAME"; exec sleep 300' &
within 30 have 2 'pid.n?' || exit
if control; then scancel 1; else lose_whole_node n1; fi
wait $!
echo $? >code
END
export -f within have control
timeout 90 "$CHECKOUT/scripts/with-slurm" bash operate >slurm.log 2>&1
[[ -s code ]] || broken "the job did not end"
(($(<code) != 0)) || bug "sbatch --wait gave 0"
holds "sbatch --wait gave $(<code)"
