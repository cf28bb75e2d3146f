#!/usr/bin/env bash
# The disk from which the job was submitted fills up. The job saves in memory, and must go on. CONTROL: the disk keeps its room.
# Known issue: no save for 15 s
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/wave -O2 -lm
chmod 755 .  # munged wants every folder above its socket to be open.
mkdir project && mount -t tmpfs -o size=20m none project || broken "cannot mount"
cat >operate <<'END'
WAVE_ROWS=4 WAVE_WIDTH=256 WAVE_NAP_US=20000 WAVE_STEPS=1000 RESTARTS=3 \
  sbatch --ntasks=3 --chdir=project --output="$PWD/log" "$CHECKOUT/examples/slurm/job.sbatch" "$PWD/wave"
within 30 has log 'saved 10' || exit
control || cat /dev/zero >project/filler
sleep 2
saves=$(grep -c saved log)
has_saved() { (($(grep -c saved log) > saves + 6)); }
within 15 has_saved && touch went_on
END
export -f within has control
"$CHECKOUT/scripts/with-slurm" bash operate >slurm.log 2>&1
has log 'saved 10' || broken "the job did not start"
[[ -e went_on ]] || bug "no save for 15 s on the full disk"
holds "the saves went on"
