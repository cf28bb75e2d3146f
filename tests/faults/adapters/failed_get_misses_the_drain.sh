#!/usr/bin/env bash
# A model-made test of a get whose failure a graph drops. The drain after `wait_for_all` must report it.
# CONTROL=1 uses a receive.
source "$(dirname "$0")/../harness/runtimes.sh"
build get_into_graph -ltbb
job 60 -n 2 -- ./get_into_graph
has log drain=ok && bug "the drain succeeded, and the get had failed"
has log drain=peer_left || broken "no result"
holds "the drain failed"
