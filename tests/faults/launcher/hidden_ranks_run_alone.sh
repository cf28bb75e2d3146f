#!/usr/bin/env bash
# A model-made test of I11. Each rank asks a daemon to run its program, as `docker run` does, so the program has neither
# the launcher's variables nor its ancestry. The job has no `--stage`. It must be one job, or fail.
# CONTROL: it has `--stage`, and the LANDFALL_ variables are passed on. SCRIPT is a shell line around the program.
source "$(dirname "$0")/../harness/hosts.sh"
build program
for rank in 0 1 2; do
  mkfifo request.$rank output.$rank status.$rank
  (
    mapfile -t variables <request.$rank
    env -i "${variables[@]}" ${SCRIPT:+sh -c "$SCRIPT" sh} ./program hello >output.$rank 2>&1
    echo $? >status.$rank
  ) &
done
cat >client <<'END'
{ [ "$CONTROL" = 0 ] || env | grep ^LANDFALL_; } >"request.$LANDFALL_RANK"
cat "output.$LANDFALL_RANK"
exit "$(cat "status.$LANDFALL_RANK")"
END
stage=()
! control || stage=(--stage solve)
run log -n 3 "${stage[@]}" -- sh client
code=$?
has log 'hello from|program: |exited with code 1$' || broken "no program ran"
((code != 0 || $(grep -c 'hello from 0' log) < 3)) ||
  bug "status 0, and each of three processes was rank 0. The launcher said: '$(first log '^landfall')'"
holds "status $code: $(last log .)"
