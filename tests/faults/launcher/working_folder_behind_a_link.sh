#!/usr/bin/env bash
# The working folder has one path on all hosts, but on the login host that leads through a link, as on the machine that exports the
# homes. Jobs must run, also detached with a folder there. So must one whose link only the login host has.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
sh("mkdir -p disk/home; for host in 0 1 2; do mkdir -p disk$host/link; done; ln -s home disk/link")
sh("mkdir real; ln -s ../real disk/shortcut")
make_pool(3, 3)
end()
for where in "disk/link", "disk/shortcut":
    run = f"cd {folder}/{where}; landfall run --hosts {folder}/hosts"
    ranks = f"sh -c 'cd {folder}; exec ./teller'"
    for line in f"{run} {ranks}", f"{run} --restart --detach --job-dir run {ranks} && landfall attach run":
        if status_of(spawn(f"({line}) >out 2>&1")) != 0 or "RESULT" not in read("out"):
            bug(f"in {where}: {words_in(read('out'))}")
holds("each job ran")
END
