# Model-made finds: the keeper and checkpoints, once more

Counts are runs that showed the bug, and controls that held. Files are in src/membership unless named.
Seven control runs timed out on overloaded cores (load over 100). They were not traced, and each held when run again.

**1. `old_keeper_splits_the_job.sh`** (V1, V5, V11; 5/5, control 9; the release loses the commit too). No operator, no firewall.
Hosts file, two keeper addresses. Rank 2 crashes. The first keeper's host is suspended, and the job commits 2 with the second.
The first wakes. Rank 2 is restarted; then ranks 0 and 1 crash in turn and are restarted. Two views 3 exist, one from commit 1,
and both sides commit. Cause: no rank tells the old keeper that it was succeeded, so it stays sure. mandate.cpp:242 admits a
replacement into a vacancy (`going.empty()`) with no anchor heard. Later restarts call it first, so its anchors become
given up and refused (:64, :232), and the anchor rule lapses (:176, :188). Untried rule: admit only after an anchor has
reported *since the offer*, and let only the operator's word lift the anchor rule. Found by a random run.

**2. `old_keeper_admits_replacement.sh`** (V11, I3; 5/5, control 5; also in the release). The first step of 1. `join` returns, and
`next_view` stays pending. It also showed for a rank that was not vacant in the old log: with the keeper cut off before the first
view (:235), and with a restart 2 s after the cut healed (probably late reports; not traced). In one run of the former, the call was
pending after 39 s, and later restarts failed with "given to a newer process" although the old keeper was cut off again.

**3. `retire_splits_behind_firewall.sh`** (V1, V5, V6; 4/4, control 2/2 in its final form) and
**`retire_splits_after_ranks_moved.sh`** (3/3, control 4). The release never reaches the situation. The keeper's host is cut off, and
the rest go on with a second keeper. `retire` without `--dead` on the first host is accepted, and both sides commit. So are plain
restarts (RESTART=1, 1/1). Calls are refused by a firewall, or by hosts that the ranks have left. No folder is involved.
Cause: mandate.cpp:64, :240-243. An earlier control, which rejected for a moment before it dropped, split once too; `refused_` is
kept until an answer (:54).

**4. (a) `early_copy_splits_behind_firewall.sh`** (3/3, control 3) and **`retire_forks_early_copy.sh`** (3/3, RESTART=1 1/1, control 3).
V1, V11; both in the release. It splits with a plain dropping cut too (DROP=1, 2/2). keeper.md admits only that views end.
Cause: storage.cpp:135-137 writes to the folder when its keeper is unreachable and the copy shows no view.

**5. (b) `dead_word_revives_older_view.sh`** (3/3, control 3; new: the release gives `no_keeper`). The contract says that no older view
comes back to life. keeper.md lists it as a limit. Cause: mandate.cpp:153-154 takes a dead rank to have settled nothing alone.

**6. `restart_writes_into_a_gap.sh`** (4/4, control 3) and **`second_cleaning_is_not_mended.sh`** (3/3, control 3). "A running keeper puts
those back". The release fails too. Entries lost from the middle, as in a cleaner's second pass, are never put back. Under
`landfall run` restarts then follow a forked log and fail again and again; beside `landfall keeper` they are refused with a wrong cause.
Cause: kept_folder.cpp:23-24 looks only at the first and last entries; storage.cpp:128 writes into the gap.

**7. `standby_shuts_out_replacement.sh`** (I3; 2/2, control 2; also in the release). An idle keeper at the first address, as after
that host has come back, makes a restart fail with "the keeper has no log of it". Cause: join.cpp:102-107 tries no other address.

**8. `standby_is_found_too_late.sh`** (V4, V11; 5/6, control 3; new: the release took 0.6 s). The keeper's host falls silent while a
standby runs. `next_view` gives `no_keeper` after 6.1 to 6.7 s, and the manual's loop then exits. The next call succeeds.
Likely cause: keeper_line.cpp:87 calls only the old address first, for 3 s. The other 3 s were not traced.

**9. (f) `lone_replacement_gets_no_view.sh`** (V6, V7; 3/3, control 3; new). Only if the others vanish before they have reported its entry.
It is then no anchor (mandate.cpp:176-178, :203). `retire --dead` frees it. This is the rule that 1 needs, so it may be a limit.

**10. (c) `hosts_file_stage_misses_spare.sh`** (V10, I12; 3/3, control 4; also in the release). spare.cpp:96. views.md states it.

**11. (d) `emptied_folder_is_taken_for_new.sh`** (O6, I13; 3/3, control 4; also in the release). Each restart waits to found a job and
blames the others. `replay` finished on two ranks. Cause: src/bootstrap/directory/job_folder.cpp:100-103.

**(e) is refuted.** The cut-off rank exited with 1 after 128 s, the join timeout plus one call (1 run), as graphs.md says.

## Leads
- Two random runs (seeds 26 and 30) made no commit for 20 s after all was healed. Both had several keepers and a fresh restart. Not traced.
- A replacement that joined through the second keeper reports to the first address. With a timeout of 2 s it got `no_keeper` once.
- Not tried: spares that wait at an old keeper; checkpoints with rival runs or disk faults.
