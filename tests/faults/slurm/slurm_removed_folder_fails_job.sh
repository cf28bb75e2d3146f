#!/usr/bin/env bash
# A model-made test of the Slurm recipe. Rank 1's task has ended with 0, and rank 0 still works, when the job folder is removed.
# Every task ends with 0 and no node is lost, so Slurm must record 0. CONTROL: the folder stays.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
cat >task <<'END'
LANDFALL_STAGE=one KIND=final ./program parts || exit
[ "$SLURM_PROCID" = 1 ] || until [ -e go ]; do sleep 0.05; done
echo "$$" >"done.$SLURM_PROCID"
END
cat >inside <<'END'
sbatch --wait --nodes=2 --ntasks-per-node=1 --output=log "$CHECKOUT/examples/slurm/job.sbatch" sh task &
until [[ -s done.1 && ! -e /proc/$(<done.1) ]]; do sleep 0.05; done
[[ $CONTROL != 0 ]] || rm -r landfall-1.0
touch go
wait $!
END
timeout 100 "$CHECKOUT/scripts/with-slurm" bash inside
code=$?
[[ $code != 124 && -e done.0 ]] || broken "the tasks did not end"
((code == 0)) || bug "every task succeeded, yet Slurm records $code: $(last log '^landfall: ')"
holds "the job ends with 0"
