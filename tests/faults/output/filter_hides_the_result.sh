#!/usr/bin/env bash
# A rank's output passes a filter that buffers it, and the launcher's disk is full. The job must keep its checkpoint.
# Known issue: the checkpoint is deleted
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
end()
expect_failure("behind a filter", status_of(spawn("landfall run -n 2 --stage a sh -c './teller | sed s/x/y/' >/dev/full")))
holds("the job failed, and kept its checkpoint")
END
