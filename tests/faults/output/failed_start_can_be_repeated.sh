#!/usr/bin/env bash
# A detached job prints so much before its join that other hosts keep copies, and then fails. `--detach` must give all lines and the
# status, and the same command must work again, on a shared disk and on the hosts' own.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(3)
for job_dir in "shared", "shared", "disk/run", "disk/run":
    line = f"landfall run --detach --job-dir {job_dir} --hosts hosts --min-ranks 2 -- sh -c 'seq 3000; sleep 1; exit 3' >out 2>errors.log"
    status, lines = status_of(spawn(line)), read("out").count("\n")
    if (status, lines) != (3, 9000) or Path(job_dir).exists():
        bug(f"in {job_dir} it gave {status} and {lines} lines, and left {list(Path(job_dir).glob('*'))}: {words_in(read('errors.log'))}")
holds("each start failed alike")
END
