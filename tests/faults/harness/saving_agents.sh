#!/usr/bin/env bash
# Jobs whose agents are started by hand, and whose ranks work on after a save in memory.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/agents.sh"
build ../checkpoints/saver

# start_saving HOSTS OPTION...: returns once step 2 is confirmed. Rank N is on host N + 1.
start_saving() {
  list_hosts "$1"
  touch hold.end
  for host in $(seq "$1"); do
    mkdir "tmp$host"
    TMPDIR=$PWD/tmp$host ip netns exec "h$host" landfall agent --hosts hosts "${@:2}" -- \
      ./saver to=2 hold=hold patient=1 >"agent$host.log" 2>&1 &
    agents[host]=$!
  done
  expect agent1.log 'waits before end'
  has agent1.log 'saved step 2' || broken "nothing was saved"
}

cut_off() { for host; do ip link set "v$host" nomaster; done; }
heal() { for host; do ip link set "v$host" master bridge0; done; }
said() { cat agent*.log | grep -E -- "$1" | without_rank; }
has_said() { [[ -n $(said "$1") ]]; }

# expect_step_2 SECONDS: the next view restores that step.
expect_step_2() {
  within "$1" has_said 'restored step|restore failed: bad_c' || bug "nothing was restored: $(said '^landfall:|gives up')"
  ! has_said 'restore failed: bad_c' || bug "$(said 'restore failed: bad_c' | head -n 1)"
}
