#!/usr/bin/env bash
# A model-made test of I11. A script of two programs runs with `--stage`, and rank 1 skips the first. Its second must
# not trade messages with rank 0's first. CONTROL: the script gives each program a stage.
source "$(dirname "$0")/../harness/hosts.sh"
build greeter -DPROGRAM=1 && mv greeter mesher
build greeter -DPROGRAM=2 && mv greeter solver
cat >script <<'END'
for program in mesher solver; do
  [ "$CONTROL" = 0 ] || export LANDFALL_STAGE=$program
  [ "$LANDFALL_RANK $program" = "1 mesher" ] || ./$program || exit
done
END
LANDFALL_JOIN_TIMEOUT=4s run log -n 2 --stage solve -- sh script
code=$?
! has log 'program 2 heard program 1' || bug "program 2 heard program 1, and the job gave $code"
has log 'greeter: ' || broken "no program ran"
holds "the job gave $code: $(first log 'greeter: ')"
