#!/usr/bin/env bash
# An ordinary user's agents run ranks that become root, as with `sudo -E` or in a container that shares TMPDIR. They must join.
# CONTROL: the ranks stay that user.
source "$(dirname "$0")/../harness/agents.sh"
list_hosts 2
cp "$(command -v setpriv)" sudo && chown -R 1002 . && chown 0 sudo && chmod 4755 sudo && chmod 755 . || broken "no sudo"
become=(./sudo --reuid 0)
[[ $(setpriv --reuid 1002 "${become[@]}" id -ru) == 0 ]] || broken "no setuid programs here"
control && become=()
for host in 1 2; do
  ip netns exec "h$host" setpriv --reuid 1002 landfall agent --hosts hosts -- "${become[@]}" ./program hello >"agent$host.log" 2>&1 &
  agents[host]=$!
done
wait "${agents[1]}" || bug "the job gave $?: $(first agent1.log '^\[')"
holds "both ranks have joined"
