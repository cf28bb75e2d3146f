#!/usr/bin/env bash
# Jobs of output/teller.cpp, whose lines and result must outlive their checkpoint.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/hosts.sh"
build ../output/teller

with_tellers() { steps ssh_hosts changing_pool tellers; }

# The same, beside a Slurm of so many nodes.
under_slurm() {
  chmod 755 .  # munged wants every folder above its socket to be open.
  steps_run_by=(env "NODES=$1" "$CHECKOUT/scripts/with-slurm")
  with_tellers
}
