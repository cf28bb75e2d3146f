#!/usr/bin/env bash
# A model-made test of "any other [folder] that exists already ... is left in place". The user's own folder
# has an empty `results` and another program's file `checkpoint-100.pt`. The job may be refused, but its
# results must not be deleted. CONTROL: the folder is empty.
source "$(dirname "$0")/../harness/hosts.sh"
mkdir -m 700 mine
control || { mkdir mine/results && echo weights >mine/checkpoint-100.pt; }
run log -n 1 --job-dir mine -- sh -c 'mkdir -p mine/results && echo 42 >mine/results/answer'
code=$?
((code != 0)) && has log 'is not empty' && holds "the folder is refused"
((code == 0)) || broken "the job gave $code"
[[ -e mine/results/answer ]] || bug "the launcher gave 0, and deleted the results in a folder that it had not made"
holds "the results are there"
