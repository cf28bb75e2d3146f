#!/usr/bin/env bash
# O11 ("passes signals"). Slurm ends a job of the recipe, as at a preemption, with SIGTERM and 30 s of
# grace. The ranks need 2 s to save. CONTROL=1: they get SIGTERM from `scancel --signal`.
source "$(dirname "$0")/../harness/file_server.sh"
build ../checkpoints/solver
cat >inside <<END
id=\$(sbatch --parsable --nodes=2 --ntasks-per-node=1 -o job.log $CHECKOUT/examples/slurm/job.sbatch ./solver plain folder=$work/run to=100000 every=100000 ms=20 term_ms=2000)
for _ in \$(seq 300); do [ "\$(grep -sc restored job.log)" = 2 ] && break; sleep 0.1; done
scancel $(control && echo --signal=TERM) \$id
for _ in \$(seq 600); do [ -z "\$(squeue -h)" ] && break; sleep 0.1; done
END
chmod 755 . && mkdir slurm && SLURM_FOLDER=$work/slurm "$CHECKOUT/scripts/with-slurm" bash inside >slurm.log 2>&1
has job.log restored || broken "the job did not start"
has job.log 'saved after SIGTERM' && holds "the ranks saved"
bug "the ranks did not save: $(grep -v -e 'has pid' -e view -e restored job.log | tr '\n' ' ')"
