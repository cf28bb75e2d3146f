#!/usr/bin/env bash
# A model-made test of joining.md: "To run a program by itself under a launcher, give it LANDFALL_SIZE=1". Rank 0's script runs
# such a tool and copes with its abort. That must not abort the launcher's job. CONTROL: the tool gets no LANDFALL_KEEPER.
source "$(dirname "$0")/../harness/hosts.sh"
build lone_abort
build program
cat >rank <<'END'
LANDFALL_STAGE=solve ./program hello || exit
[ "$CONTROL" = 0 ] || unset LANDFALL_KEEPER
[ "$LANDFALL_RANK" != 0 ] || LANDFALL_SIZE=1 ./lone_abort || echo "doing without the tool"
END
make_hosts 2
printf '198.18.5.%s\n' 1 2 >hosts
run log --hosts hosts --remote-start "$faults/launcher/fake-ssh" -- env CONTROL="$CONTROL" sh rank
code=$?
has log 'no cached mesh' || broken "the tool did not abort"
((code == 0)) || bug "the job gave $code: $(first log '^landfall:')"
holds "the job gave 0"
