#!/usr/bin/env bash
# A rank's output passes a filter that buffers it, or the rank runs a job of one. The launcher's disk is full, so the job must keep its
# checkpoint. With room, it must finish. All that holds on one host and under agents.
source "$(dirname "$0")/../harness/tellers.sh"
with_tellers <<'END'
make_pool(2, 2)
Path("filtered").write_text("./teller | sed s/x/y/")
Path("alone").write_text('[ "$LANDFALL_RANK" != 0 ] || LANDFALL_SIZE=1 ./teller')
sh("mkdir small; mount -t tmpfs -o size=64k disk small; fallocate -l 64k small/rest")
for ranks in "-n 2", "--hosts hosts":
    for script in "filtered --stage a", "alone":
        name, *stage = script.split()
        line = f"landfall run {ranks} {' '.join(stage)} sh {name}"
        for output in "/dev/full", "small/out", "out":
            start_afresh()
            end()
            status = status_of(spawn(f"{line} >{output} 2>errors"))
            if output != "out":
                expect_failure(f"{line} >{output}", status)
            elif status != 0 or "RESULT" not in read("out") or has_a_checkpoint():
                bug(f"{line} gave {status}: {words_in(read('errors'))}")
holds("each job finished, or kept its checkpoint")
END
