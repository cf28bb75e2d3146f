#!/usr/bin/env bash
# A model-made test of running.md#slurm. In the first stage, rank 0 is killed, and then its whole task, as if with its node. In the
# second, rank 1 is stopped for good. The recipe must end the job once the others have ended. CONTROL: rank 0 dies with its task.
source "$(dirname "$0")/../harness/graphs.sh"
chain graph.csv 5 1000
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
echo $PPID $$ >"task.$SLURM_PROCID"
[ -z "$LANDFALL_RESTARTED" ] || { [ "$SLURM_PROCID" = 0 ] || exit 0; touch restarted; exec sleep 100; }
for stage in one two; do
  [ $stage = one ] || export LANDFALL_JOIN_TIMEOUT=15
  LANDFALL_STAGE=$stage landfall replay graph.csv --workers 1 --checkpoint-every 0.1 >>"$stage.log" 2>&1 &
  echo $! >"pid.$SLURM_PROCID"
  wait $! || exit
done
END
chmod +x script
cat >operate <<'END'
RESTARTS=1 sbatch --ntasks=5 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script
within 30 has one.log 'saved [0-9]' || exit 2
control || { kill -s KILL "$(<pid.0)" && within 30 test -e restarted; } || exit 2
kill -s KILL $(<task.0) "$(<pid.0)" 2>/dev/null
within 60 has two.log 'saved [0-9]' || exit 2
kill -s STOP "$(<pid.1)"
within 60 have_ended 2 3 4 || exit 2
within 35 queue_is_empty || exit 3
END
export -f within has have control
"$CHECKOUT/scripts/with-slurm" bash operate
case $? in
  0) holds "the stopped process is killed" ;;
  3) bug "the job still holds its nodes 35 s after its ranks have ended" ;;
  *) broken "the job did not finish" ;;
esac
