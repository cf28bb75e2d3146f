#!/usr/bin/env bash
# Two jobs lose the nodes of their batch scripts, and Slurm 22.05 keeps their other nodes for them. The agents must requeue the one,
# and cancel the other, which may not be requeued. CONTROL: they lose their other nodes, and go on.
source "$(dirname "$0")/../harness/hosts.sh"
chmod 755 .  # munged wants every folder above its socket to be open.
cat >rank <<'END'
echo $$ >"pid.$SLURMD_NODENAME"
exec sleep 300
END
cat >operate <<'END'
sbatch --nodes=2 --nodelist=n1,n2 --ntasks-per-node=1 "$CHECKOUT/examples/slurm/job.sbatch" sh rank
sbatch --nodes=2 --nodelist=n3,n4 --ntasks-per-node=1 --no-requeue "$CHECKOUT/examples/slurm/job.sbatch" sh rank
within 30 have 4 'pid.n?' || exit
for node in $(if control; then echo n2 n4; else echo n1 n3; fi); do lose_whole_node "$node"; done
states() { squeue --noheader --states=all --sort=i --format=%T | xargs; }
have_ended() { [[ $(states) == "PENDING CANCELLED" ]]; }
within "$(control && echo 10 || echo 25)" have_ended
states >states
cp "$SLURM_FOLDER/slurmctld.log" .
END
export -f within have control
NODES=4 "$CHECKOUT/scripts/with-slurm" bash operate >slurm.log 2>&1
[[ -s states ]] || broken "the jobs did not start"
wanted="PENDING CANCELLED"
control && wanted="RUNNING RUNNING"
[[ $(<states) == "$wanted" ]] || bug "the jobs are $(<states)"
holds "the jobs are $(<states)"
