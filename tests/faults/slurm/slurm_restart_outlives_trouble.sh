#!/usr/bin/env bash
# A model-made test of the Slurm recipe with RESTARTS=1, in a job without views. The job folder's disk
# fills up for 3 s, as a rank crashes. Its restart must join. CONTROL: the disk has room.
source "$(dirname "$0")/../harness/disks.sh"
build ../keeper/closed_ranks_stall_new_keeper/rank
chmod 755 .  # munged wants every folder above its socket to be open.
small_disk disk 2m
cat >task <<END
exec $work/rank \$SLURM_PROCID <>$work/in\$SLURM_PROCID >>$work/rank\$SLURM_PROCID.log
END
mkfifo in0 in1
(cd disk && RESTARTS=1 LANDFALL_JOIN_TIMEOUT=30s exec "$CHECKOUT/scripts/with-slurm" sbatch --wait --nodes=2 \
  --ntasks-per-node=1 --output="$work/log" "$CHECKOUT/examples/slurm/job.sbatch" sh "$work/task") &
job=$!
for rank in 0 1; do expect rank$rank.log 'joined ok' 90; done
control || head -c 3M /dev/zero >disk/other 2>/dev/null
kill -KILL "$(pgrep -fx "$work/rank 1")" || broken "no rank 1"
sleep 3
rm -f disk/other
within 40 has rank1.log 'joined ok 1 1' || bug "no restart has joined: $(tail -n 1 rank1.log) $(tail -n 1 log)"
for rank in 0 1; do echo 1 close >in$rank; done
wait $job || bug "the job ended with $?"
[[ -z $(ls disk) ]] || bug "the job folder is still there"
holds "the restart joined, and the job ended with 0"
