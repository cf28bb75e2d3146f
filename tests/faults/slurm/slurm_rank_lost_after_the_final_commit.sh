#!/usr/bin/env bash
# A model-made test of the Slurm recipe, and "status 0 means that the work was done". Rank 1 is lost between the final commit and
# writing its part: killed, with restarts and with a spare, and then with its node. CONTROL: nothing is lost.
source "$(dirname "$0")/../harness/hosts.sh"
chmod 755 .  # munged wants every folder above its socket to be open.
build ../launcher/program
cat >inside <<'END'
export KIND=final FAILS=$((CONTROL == 0 ? 1 : -1)) SIGNAL=9 LANDFALL_PEER_TIMEOUT=2s
submit() { sbatch --wait --nodes=2 --output=log "$@" "$CHECKOUT/examples/slurm/job.sbatch" ./program parts; }
note() { echo "$2: status=$1 parts=$(echo part.*)" >>results; rm -f part.* joined.*; }
RESTARTS=2 submit --ntasks=2
note $? restarts
LANDFALL_SPARES=1 submit --ntasks=3
note $? spare
RESTARTS=2 DELAY_MS=100000 submit --ntasks=2 &
until [[ -s part.0 && -s joined.1 ]]; do sleep 0.05; done
((CONTROL != 0)) || lose_node n2 "$(<joined.1)"
wait $!
note $? node
END
fail_steps_as_slurm_23
timeout 150 "$CHECKOUT/scripts/with-slurm" bash inside
[[ $(grep -c 'parts=part.0' results) == 3 ]] || broken "rank 0 did not write each part"
has results 'status=0 parts=part.0$' && bug "rank 1 never wrote its part, with $(first results 'status=0')"
holds "$(xargs <results)"
