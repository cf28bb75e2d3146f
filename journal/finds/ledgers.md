# Finds of a model-made test of the core, as one record

Counts are failures with the trigger, then with `CONTROL=1`. All but 8 were run nine at once on three cores. The release has no
handover, so it also loses the checkpoint in 2 to 5: those are gaps in the fix, with causes in new code. Paths are under `src/`.

**1. `exit(0)` hangs if a save or restore in memory is pending.** `exit_during_a_save_hangs.sh` (8/8, 0/8) and
`exit_during_a_restore_hangs.sh` (4/4, 0/4). NEW: the release ends. No fault. Promises: "`exit(0)` is a close", M14, M15.
- Steps: post the call and exit, with `Checkpoints` on main's stack or behind a C handle. The scripts widen the window with an exit
  handler. The random C load has none, and 4 of its 39 runs hung in `exit(0)` just after posting a `restore`.
- Got: the node closes, but the process and the launcher stay. After 45 s gdb shows end_nodes, Core::close, Handover::leave, find_stayers.
- Cause: node/exit_check.cpp:166 stops all completions (protocol/base/ledger.cpp:305), and :168 then runs the last handover, which waits
  for one. It has work if an image came, or checkpoint/handover.cpp:46 reset `offered_`, since the handover of `atexit`.
- Rule: make the final handover before `begin_to_close`, and none after it.

**2. A save that is confirmed during such exits is lost.** `save_during_exits_is_lost.sh` (8/8, 0/8). K1; design/checkpoints: "later
exit handlers may still save". Ranks 1 and 3 of four exit, the save succeeds, and the others' `restore` gives `bad_checkpoint`.
Cause and rule as in 1. Merely skipping the last handover would mend only 1.

**3. If the members that stay share a host, they get one copy, and one crash loses it.** `last_host_gets_one_copy.sh` (4/4, 0/4).
K1; checkpoints.md: "in a job on one host, the second copy goes to another process".
- Steps: three hosts of two ranks; ranks 2 to 5 close; 4 s later rank 1 is killed. No host is lost. Rank 0 gets "is lost".
- Cause: checkpoint/handover.cpp:84 offers a second copy only to another host. Both first holders of a part have left, so
  `handle_departure` lets the view go on, and nothing renews the copies.
- Rule: with no other host among those that stay, take another process.

**4. A replacement counts as a holder, but hands nothing on.** `new_heirs_pass_nothing_on.sh` (4/4, 0/4). K1; "any number may leave".
- Steps: ranks 2 and 3 are restarted. Rank 0 closes while their first `restore` is pending. They then close, one after another.
  Rank 1 finds part 0 lost. Unlike the open `restarted_leaver_gets_no_copies`, no leaver is restarted.
- Cause (read): checkpoint/protocol.cpp:45 makes the heir answer `wanted` (heir.cpp:60), but `place_` is set only at :47, after a
  collective that rank 0's close fails. handover.cpp:61 then does nothing.
- Rule: answer `sheltered` until there is a place, or take the place from the view itself.

**5. A pause within a long timeout loses the checkpoint.** `leavers_skip_a_paused_heir.sh` (4/4, 0/4). K1, F16, "a hiccup costs only time".
- Steps: `peer_timeout` is 60 s. Rank 7 of eight is paused for 13 s while the others close. Its `restore` gives "is lost".
- Cause (read): checkpoint/handover.cpp:15 and :145 cancel a question after a fixed 10 s, and skip that heir. With three ranks it
  held, probably since the cancel wins only towards a rank that the leaver has never talked to.
- Rule: wait until the heir answers or is lost.

**6. A replacement swallows the program's messages, and their sends succeed.** `replacement_swallows_messages.sh` (8/8, 0/8). NEW. B1, M2.
- Steps: a job with no views or checkpoints uses channel 0xF0000000, which promises#limits reserves only "in a job that uses views".
  A send on tag 1 to a restarted rank gives `ok`, and the first receive gets the second message.
- Cause: node/node.cpp:32 starts an heir in every replacement, which subscribes to tags 0 to 2 there.
- Rule: reserve that id always and refuse posts on it, or start the heir only with views.

**7. `close` waits for each member in turn.** `close_waits_for_each_member_in_turn.sh` (4/4, 0/4). NEW: the release takes 4 ms. M14, F5.
- Steps: eight hosts save in memory. One drops its large packets, and its rank closes.
- Got: 41 and 44 s, where the known issue says about 8 s. A full cut, the control, takes 8 s. By the code it grows with the members.
- Cause (read): checkpoint/handover.cpp:81 tries one heir after another, each until it is lost.
- Rule: one deadline for a handover that makes no headway.

**8. Many healthy replacements are retired in `join`.** `many_restarts_are_retired_in_join.sh` (2/2, 0/2; release 1/1). I3, V7, F11.
It needs crowded cores, and borders on the known issue of over 100 ranks on a core. It first showed with 67 on a core.
- Steps: of 200 idle ranks, 50 close and are restarted together. 35 and 37 got "retired while this one was joining".
  If they are killed instead, all join.
- Cause (read, and partly seen): replacing a closed rank is a new ending (membership/job.cpp:31), and each ending makes every joiner call
  all ranks again (roll_call.cpp:48). After 6 s all survivors also dial each joiner (protocol/session/views.cpp:150). About 8 s later
  they lose it with "no answer", and the keeper retires it. If the survivors do not call `next_view`, 34 of 34 join in 11 s.
- Rule: do not repeat the roll call for processes that had closed, and do not retire a joiner whose roll call advances.

## What was run

`c_record.sh` is a load through the C interface (clerk.c), its faults (harm_clerks.py) and a checker (check_clerks.py). One host at a time
is killed, paused or cut (also one way), with leavers, keepers that restart on old or empty logs, and later and rival runs on the folder.
`PLANT=1`, `2` and `3` (a lost message, an older step, a wrong byte) each make the checker fail. It covers B1, B2, B4, M1 to M4, M14, F1,
I3, V1, V5, V7, K1 to K3, L1, and the bytes of gets, allreduces and multicasts. It does not cover memory, threads, adapters or tools.

- 39 runs of 3 to 20 ranks: 35 held, and 4 showed 1.
- 200 ranks on eight hosts, with 50,000 sends in flight from each of two ranks, and 3.6 million requests: only 8 showed.
- Logs of 60,000 commits, and of 20,000 with notes of 4 KiB, under keeper faults: both held. One of 100,000 met the script's time limit
  at 92,000, at a steady rate, before any fault.
- 10 runs of everything/whole_record.sh (C++) held.

mypy and ruff were not installed, and were not run.

## Leads

- `SEED=805 TIMEOUT=0.6 PROFILE=network AT_A_TIME=2 SPAN=20` of whole_record.sh still fails; 807 and 815 held. Requests took 3.0 to 3.5 s
  under overlapping faults, and all but one then succeeded. Not traced.
- Read only: a leaver knows only the members of its last `restore`, so it offers nothing to a rank that has come back since.
- Read only: stopping the whole job for 10 s during a handover should act as in 5.
- Not run: R73 (power cuts), R74, R75, R77, a targeted test of R78, spares, and `landfall run --hosts` under this load.
