#!/usr/bin/env bash
# A rank's result is still in a filter that buffers it when `finish` has returned, and the host is then lost. The job must keep its
# checkpoint. CONTROL: the filter buffers nothing.
# Known issue: the checkpoint is deleted
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(2, 2)
option = "-u" if os.environ.get("CONTROL") == "1" else ""
Path("filtered").write_text(f"{{ ./teller; sleep 100; }} | sed {option} s/x/y/")
end()
job = spawn("LANDFALL_PEER_TIMEOUT=2 TELLER=1 exec landfall run --hosts hosts --stage a sh filtered >out 2>errors")
need(within(20, Path("finished").exists), "the job has not finished")
power_off(1)
job.terminate()
status_of(job)
if "RESULT" not in read("out") and not has_a_checkpoint():
    bug("the result is lost, and the checkpoint is deleted")
holds("the result or the checkpoint is left")
END
