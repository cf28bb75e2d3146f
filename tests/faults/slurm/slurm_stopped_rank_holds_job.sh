#!/usr/bin/env bash
# Under the Slurm recipe, rank 1 is stopped for good. A spare takes over, and all ranks finish.
# The Slurm job must then end. CONTROL: rank 1 is killed instead.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
chmod 755 .  # munged wants every folder above its socket to be open.
has_ended() { [[ -z $(squeue --noheader) ]]; }
scenario() {
  STEPS=60 LANDFALL_SPARES=1 sbatch --nodes=2 --ntasks=4 --output=out "$CHECKOUT/examples/slurm/job.sbatch" ./program commits
  within 20 grep -q '1: view 1 of 3' out || broken "the job did not start"
  kill -s "$1" "$(<joined.1)"
  within 30 have 3 'part.*' || broken "the spare did not finish the work"
  within 45 has_ended || bug "45 s after all ranks have finished, the job is $(squeue --noheader --format '%T on %D nodes')"
  holds "the job has ended"
}
signal=STOP
[[ -z $control ]] || signal=KILL
"$CHECKOUT/scripts/with-slurm" bash -c "$(declare -f); scenario $signal" | tee verdict
grep -q '^OK' verdict && exit 0
grep -q '^BUG' verdict && exit 1
broken "$(tail -n 1 verdict)"
