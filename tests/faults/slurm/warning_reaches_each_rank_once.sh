#!/usr/bin/env bash
# Most sites track processes by cgroup, and Slurm then signals only the task's own. So it does with pgid, while linuxproc signals all
# descendants. Either way, each rank must get each signal of `scancel --signal` once.
source "$(dirname "$0")/../harness/base.sh"
chmod 755 .  # munged wants every folder above its socket to be open.
cat >rank.py <<'END'
import signal
numbers = {signal.SIGUSR1, signal.SIGALRM, signal.SIGRTMIN, signal.SIGTERM}
signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
print("up", flush=True)
patience = 15
while news := signal.sigtimedwait(numbers, patience):
    print("got", news.si_signo, flush=True)
    patience = 2 if news.si_signo == signal.SIGTERM else patience
END
cat >operate <<'END'
sbatch --wait --ntasks=2 --output="$PROCTRACK.log" "$CHECKOUT/examples/slurm/job.sbatch" python3 rank.py &
for rank in 0 1; do within 30 has "$PROCTRACK.log" "$rank: up" || exit; done
for number in 10 14 34 15; do
  scancel --signal=$number 1
  for rank in 0 1; do within 5 has "$PROCTRACK.log" "$rank: got $number" || break 2; done
done
wait $!
END
export -f within has
for tracker in pgid linuxproc; do
  PROCTRACK=$tracker "$CHECKOUT/scripts/with-slurm" bash operate >slurm.log 2>&1
  (($? == 143)) || broken "the job was not ended by SIGTERM with $tracker"
  for rank in 0 1; do
    got=$(sed -n "s/^$rank: got //p" $tracker.log | xargs)
    [[ $got == "10 14 34 15" ]] || bug "with $tracker, rank $rank got the signals '$got'"
  done
done
holds "each signal came once"
