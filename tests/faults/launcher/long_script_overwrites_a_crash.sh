#!/usr/bin/env bash
# A script tries 64 cases in stages without views, and rank 0 answers each with the status 3. Then it crashes after a final commit, before
# its part, and the script goes on to a last stage. The job must not give 0. CONTROL: three cases.
source "$(dirname "$0")/../harness/hosts.sh"
build program
cases=64
control && cases=3
cat >script <<'END'
for case in $(seq "$1"); do LANDFALL_STAGE=case-$case KIND=plain FAILS=0 ./program parts 2>/dev/null; done
LANDFALL_STAGE=solve KIND=final FAILS=0 SIGNAL=11 ./program parts
LANDFALL_STAGE=plot ./program hello
END
run log -n 2 -- sh script "$cases"
code=$?
has log 'cannot write my part' && has log 'hello from 0' || broken "not all stages ran"
((code != 0)) || bug "status 0 without the part of rank 0"
holds "the job gave $code"
