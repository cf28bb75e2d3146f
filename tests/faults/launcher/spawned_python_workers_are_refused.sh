#!/usr/bin/env bash
# A model-made test. One Python script starts two ranks with `multiprocessing`, by the method "spawn". They run the same code, and so
# must form a job. So must the script itself and one worker. In the control they are forked.
source "$(dirname "$0")/../harness/hosts.sh"
build greeter -shared -fPIC
cat >solver.py <<'END'
import ctypes, multiprocessing, os, sys


def work(rank):
    os.environ.update(LANDFALL_RANK=str(rank), LANDFALL_SIZE="2", LANDFALL_JOB_DIR=sys.argv[2])
    sys.exit(ctypes.CDLL("./greeter").main())


if __name__ == "__main__":
    ranks = [0, 1] if sys.argv[2] == "workers" else [1]
    workers = [multiprocessing.get_context(sys.argv[1]).Process(target=work, args=(rank,)) for rank in ranks]
    for worker in workers:
        worker.start()
    if 0 not in ranks:
        work(0)
    for worker in workers:
        worker.join()
END
method=spawn
control && method=fork
for job in workers mixed; do
  mkdir -m 700 $job
  LANDFALL_INTERFACE=lo timeout 60 python3 solver.py $method $job >$job.log 2>&1
  has $job.log heard || bug "$(first $job.log 'greeter: ')"
done
holds "the workers formed a job"
