#!/usr/bin/env bash
# A model-made test. NFSv3 notices a change of a folder only by its times, which are in whole seconds here. Six jobs start
# rank 1 just before rank 0, and all must join, whether or not listings bring the files' attributes. The control touches
# the folder 2.5 s later.
# Busy: it emulates a machine.
source "$(dirname "$0")/../harness/nfs.sh"
story() {
  export LANDFALL_SIZE=2 LANDFALL_JOIN_TIMEOUT=20s
  for number in 1 2 3 4 5 6; do
    ((number != 1)) || mount_clients 3 coarse || return
    ((number != 4)) || mount -i -t nfs -o vers=3,addr=127.0.0.1,nosharecache,proto=tcp,port=2049,mountport=20048,mountproto=tcp,nolock,nordirplus \
      127.0.0.1:/srv/coarse /client/1 || return
    started=()
    for rank in 1 0; do
      LANDFALL_RANK=$rank LANDFALL_JOB_DIR=/client/$rank/job$number ./saver >"/tmp/$number.$rank" 2>&1 &
      started+=($!)
      sleep 0.3
    done
    control && sleep 2.5 && touch "/client/0/job$number"
    within 60 has "/tmp/$number.0" 'has pid|gives up' && head -n 1 "/tmp/$number.0"
    kill -KILL "${started[@]}"
    wait "${started[@]}"
  done
  true
}
in_guest story
joined=$(grep -c 'has pid' guest.log)
((joined == 6)) && holds "all 6 jobs joined"
bug "$joined of 6 jobs joined: $(last guest.log 'gives up')"
