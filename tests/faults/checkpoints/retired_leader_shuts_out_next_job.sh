#!/usr/bin/env bash
# "Nothing that a retired process does can be committed"; checkpoints#where ("A job was killed, at any moment"). Rank 0
# is paused late in the save of step 2, and retired. The others restore step 1, and are killed. The next job resumes.
# Then the old rank 0 wakes for a moment (control: is killed). The only job that is left must still save and finish.
source "$(dirname "$0")/../harness/disks.sh"
build saver
compile stop.so gcc -shared -fPIC "$here/stop_at_rename.c"
mkdir -m 700 job shared && touch new.2
export LANDFALL_PEER_TIMEOUT=2
landfall keeper job >keeper.log 2>&1 &
keeper=$!
expect keeper.log LANDFALL_KEEPER
for rank in 0 1 2; do
  LANDFALL_JOB_DIR=$work/job LANDFALL_SIZE=3 LANDFALL_RANK=$rank LD_PRELOAD=$work/stop.so \
    ./saver "folder=$work/shared/run" to=2 hold=old >rank$rank.log 2>&1 &
  ranks[rank]=$!
done
expect "/proc/${ranks[0]}/status" '^State:.T'
touch old.2 old.end
expect rank1.log 'waits before .* in view 2'
{ kill -KILL "${ranks[@]:1}" "$keeper"; wait "${ranks[@]:1}" "$keeper"; } 2>/dev/null

start second.log -n 3 -- ./saver "folder=$work/shared/run" to=9 finish=1 hold=new
expect second.log 'waits before 2'
if control; then kill -KILL "${ranks[0]}"; else kill -CONT "${ranks[0]}"; fi
within 20 gone "${ranks[0]}" || broken "the old rank did not end"
rm new.2
within 20 gone "$job" || broken "the second job did not end"
has second.log 'saved step 9' && has second.log ': finished' && holds "the next job saved step 9 and finished"
bug "the only running job saved nothing, and $(grep -c 'rank 0: .* failed' second.log) calls failed: $(last second.log failed)"
