#!/usr/bin/env bash
# Heavy: it takes three minutes.
# Busy: four ranks compute.
# The seismic job under the Slurm recipe, on four nodes and two spares, loses an idle spare's node, then a rank's, and then another's
# with no spare left. Then it loses the batch script's node, and the job must end. A second job must resume from the folder,
# and give the right digest.
# shellcheck disable=SC2034  # The harness reads it.
limit=900
source "$(dirname "$0")/../harness/hosts.sh"
chmod 755 .  # munged wants every folder above its socket to be open.
generate() { landfall generate seismic --ranks 4 --tasks 60000 --block-scale 0.1 --work-scale "$1"; }
generate 13 | landfall prepare - parts --cores 1 --no-simulate >/dev/null || broken "no graph"
digest=$(generate 0.001 | landfall replay - --ranks 1 --no-simulate --json | grep -oE '"digest":"[0-9a-f]+"') || broken "no digest"
cat >inside <<'END'
submit() {
  sbatch --quiet --wait --no-requeue --ntasks-per-node=1 "$@" "$CHECKOUT/examples/slurm/job.sbatch" \
    landfall replay parts --workers 1 --memory 128MiB --json --checkpoint-every 2 --checkpoint-dir saves --folder-every 4
}
# lose NODE: with its task, and any batch script.
lose() {
  local pid lost=("$(<"$SLURM_FOLDER/$1.pid")")
  for pid in $(grep -lszx "SLURMD_NODENAME=$1" /proc/[0-9]*/environ | cut -d / -f 3); do
    # Up to its slurmstepd, unless it has ended since.
    while [[ -e /proc/$pid ]] && lost+=("$pid") && [[ $(<"/proc/$pid/comm") != slurmstepd ]]; do pid=$(($(ps -o ppid= "$pid"))); done
  done
  kill -s STOP "${lost[@]}"
  kill -s KILL "${lost[@]}"
  scontrol update nodename="$1" state=down reason=lost
}
# saves_with RANKS VIEW: waits for a save in that view or a later one.
saves_with() { until sed -nE "/view [$2-9]: $1 ranks go on/,\$p" first.log | grep -q 'saved [0-9]* tasks'; do sleep 0.2; done 2>/dev/null; }
LANDFALL_SPARES=2 submit --nodes=6 --output=first.log &
saves_with 4 1 && lose n6 && sleep 12 && cp first.log after-the-spare
lose n2 && saves_with 4 2
lose n3 && saves_with 3 3
lose n1
while pgrep -f '^landfall (agent|replay)' >/dev/null; do sleep 0.2; done
wait $!
touch first.ended
submit --nodes=2 --output=second.log
END
NODES=6 timeout 800 "$CHECKOUT/scripts/with-slurm" bash inside 2>slurm.log
code=$?
[[ -e first.ended ]] || bug "the job did not go on: $(tail -n 3 first.log)"
! has first.log '"digest"' || broken "the job ended before its last loss"
! has after-the-spare 'view 2' || bug "the loss of an idle spare has ended a view"
has second.log 'ranks go on with [1-9]' || bug "the second job did not resume: $(head -n 3 second.log)"
if ((code != 0)) || ! has second.log "$digest"; then bug "the second job gave $code: $(tail -n 3 second.log)"; fi
holds "$(grep -ohE 'view [0-9]+: .*' first.log second.log | paste -sd ';')"
