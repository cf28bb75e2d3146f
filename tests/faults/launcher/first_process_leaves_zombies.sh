#!/usr/bin/env bash
# The launcher is a container's first process, and its rank leaves children behind. They must not pile up as zombies, and SIGTERM to the
# container must still reach the rank. CONTROL: a shell is the first process.
source "$(dirname "$0")/../harness/hosts.sh"
cat >rank <<'END'
trap 'exit 7' TERM
for _ in $(seq 50); do (true &); done
sleep 1
echo "$(ps -eo stat= | grep -c Z) zombies"
while :; do sleep 0.05; done
END
first=()
control && first=(bash -c '"$@" & trap "kill $!" TERM; wait $!; wait $!' bash)
unshare --pid --fork --mount-proc "${first[@]}" landfall run -n 1 -- sh rank >log 2>&1 &
expect log zombies
pkill -TERM -P $!
wait $!
code=$?
has log '] [0-9] zombies' || bug "the container has $(last log zombies)"
((code == 7)) || bug "the container gave $code after SIGTERM"
holds "$(last log zombies)"
