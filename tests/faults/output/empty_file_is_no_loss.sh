#!/usr/bin/env bash
# The host that takes over has no file `errors`, which in a calm job is empty. Nothing is lost, and the job must not say so.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_disks(4)
print_in_each_step(1)
detach("--min-ranks 2", command=f"sh -c 'exec {TELLER} 2>/dev/null'")
time.sleep(6)  # The ledger has the files' sizes by then.
need(not read("disk0/run/errors"), "the job has printed errors")
power_off(0)
sh("rm -f disk[1-3]/run/errors")
need(take_steps(seconds=40), "the job has not resumed")
end()
status, text = attach()
expect_all(status, text, ranks=(1, 2, 3))
bug(str(words_in(text))) if "earlier output" in text else holds("no loss was reported")
END
