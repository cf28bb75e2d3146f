#!/usr/bin/env bash
# A drain whose only spare refuses logins must pass on ssh's words. `add` must refuse slots that it would ignore.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(4, 4)
refuse_logins(3)
detach("--spare-hosts 1", "run")
fail(begin("drain", [1], "--within 6"), "refused")
fail(subprocess.Popen(["landfall", "add", "job", f"{address(2)} slots=3"], stderr=subprocess.PIPE, text=True), "slots=1")
holds("both gave the cause")
END
