#!/usr/bin/env bash
# A model-made test of V10. Rank 1's script is killed in the first stage, and
# a spare takes over. The job folder is then swapped for a backup. It lacks the spare's entry. The second
# stage must still run. CONTROL: the folder stays.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
cat >script <<'END'
#!/bin/sh
LANDFALL_STAGE=one STEPS=120 ./program commits || exit
echo "one is done"
until [ -e go ]; do sleep 0.2; done
LANDFALL_STAGE=two KIND=final ./program parts && echo "two is done"
END
chmod +x script
cat >operate <<'END'
LANDFALL_SPARES=1 LANDFALL_JOIN_TIMEOUT=30s sbatch --wait --ntasks=3 --output=log "$CHECKOUT/examples/slurm/job.sbatch" ./script &
within 30 has log 'view 1 of 2' && sleep 0.5 || exit
cp -a landfall-1.0 backup
kill -s KILL "$(<joined.1)"
within 30 has log '2: view [2-9] of 2' && sleep 5 || exit
control || { mv landfall-1.0 away && mv -T backup landfall-1.0; } || exit
sleep 1  # The keeper puts back what the folder lacks.
touch go
wait $!
END
export -f within has control
"$CHECKOUT/scripts/with-slurm" bash operate
has log '2: one is done' || broken "the spare did not finish the first stage"
has log '2: two is done' || bug "the spare did not start its rank in the second stage: $(first log 'program: ')"
holds "the spare did both stages"
