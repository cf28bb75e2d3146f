#!/usr/bin/env bash
# A model-made test. A job has a shared folder and no keeper, as under mpirun. The user aborts it from a login host that has
# the folder, but whose calls a firewall drops. The command must end the job, or fail. CONTROL: there is no firewall.
source "$(dirname "$0")/../harness/hosts.sh"
build ../launcher/program
make_hosts 1
ranks=()
for rank in 0 1; do
  STEPS=400 LANDFALL_INTERFACE=198.18.5.1 LANDFALL_RANK=$rank LANDFALL_SIZE=2 LANDFALL_JOB_DIR=$PWD/job \
    ip netns exec h1 ./program steps >"$rank.log" 2>&1 &
  ranks+=($!)
done
expect 0.log 'step 0 is done'
control || ip netns exec h1 nft 'add table ip wall; add chain ip wall in { type filter hook input priority 0; };
  add rule ip wall in ip saddr 198.18.5.100 drop' || broken "no firewall"
landfall abort job --code 7 >abort.log 2>&1
code=$?
wait "${ranks[0]}"
status=$?
((code != 0 || status == 7)) || bug "abort gave 0 and said '$(<abort.log)', but the job ran to its end and gave $status"
holds "abort gave $code, and the job $status"
