#!/usr/bin/env bash
# B1, M2: a model-made test. A job without views may use the channel 0xF0000000 (control: the next one).
# What is sent there to a restarted rank must reach its receive.
source "$(dirname "$0")/../harness/processes.sh"
build high_channel
run log -n 2 --restart -- ./high_channel
[[ -n $(value got) ]] || broken "nothing was received"
[[ $(value got) == 1 ]] || bug "the first send gave $(value first_send), and the first receive got message $(value got)"
holds "the first receive got the first message"
