# Finds of `leftovers` (model-made)

Each showed in 3 of 3 runs on the newest code, and held with CONTROL=1 (1 or 2 runs). Each ran at least once on the release. The rules are untried.

## 1. A full disk under the launcher's output loses the report and the checkpoint (d; in the release too)
`launchers_full_disk_takes_checkpoint.sh`. Status 1, no report, and the next run does all 400 tasks again. G9. Cause: tools/replay/resume/resume.cpp:131-134 calls `finish` once the report is in the launcher's pipe. Rule: the launcher prints on its other stream what it could not write, or `replay` leaves its report in the folder.

## 2. Two short outages kill every rank while the output is unread (new; gets round the fix of statuses 9)
`unread_output_makes_outage_fatal.sh`. Cut for 16 s, back for 8 s, cut for 8 s: 0 of 8 ranks are left. The release kept all. Promise: running.md, "An outage of up to 25 s therefore ends no rank". Cause: tools/launch/end_watch.cpp:87-93, a rank with ANY full pipe is never silent, so its host is not probed, and the host's watchdog (keeper.cpp:58) runs out. Rule: probe the host of a rank whose pipe is full, and count silence by the probes.

## 3. A lost host is not noticed while the output is unread (c, first half; in the release too)
`unread_output_hides_lost_host.sh`. Worse than suspected: with PATIENCE=200, nothing after 200 s in either build. The control takes 30 s. O1, O9. Cause and rule: as for 2. Also, `take_answer` (end_watch.cpp:125) only retries a question that failed.

## 4. The next stage misses a moved rank 0 whose script skips (e; in the release too)
`moved_rank_that_skips_is_missed.sh`. "rank 0 makes calls, but the others cannot reach it". V8, I12. It depends on timing: the script lets rank 0 come first, and with no such pause 2 of 2 runs of three ranks held. Also seen with 2 and 20 ranks, and with the old host dead. Moving only other ranks held in 5 of 5. Cause (read): src/bootstrap/join/joiner.cpp:85 knows only the hosts file and the last roster, which a rank that skips never enters. Rule: a restarted rank, or the launcher, enters the new address in the log, and founders look again.

## 5. A rank that moves between stages finds its port taken by an earlier mover (in the release too; gets round the fix of moved_ranks_share_a_port)
`late_mover_finds_port_taken.sh`. The job fails at once. V8, I12. Cause: src/bootstrap/join/join.cpp:140, `return_to_last_port` helps only a rank that was on this host in the last stage, so `find_founders` gives up. Rule: as for 4, with the port.

## 6. A stopped program behind a wrapper hangs the launcher once its node is closed (the release hangs too)
`stopped_after_close_hangs_launcher.sh`. Promise: running.md, "Some ranks have exited, and the rest stay stopped". Cause: the fix of statuses 3 wants an `lf-control` thread (surveyor.cpp:79; keeper.cpp:44). Rule: go by the id of the process that joined, which it can leave in its notes.

## 7. The same with `--hosts`, if the wrapper's second thread started the program (the release hangs too)
`threads_stopped_child_hangs_launcher.sh`. Cause: keeper.cpp:45 reads only the main thread's `children`. Rule: as for 6, or read `task/*/children`.

## 8. Two programs of one name swap messages (a, R4; in the release too)
`programs_of_one_name_mix.sh`. Two different executables; this job then gives 1. I11; joining.md#stages warns of it. Cause: src/bootstrap/environment.cpp `read_name` takes only the id and the stage. Rule: founders compare their programs' names if the stage came from `--stage`, with a way out for jobs of several programs.

## 9. Hidden ranks each run alone, with status 0 and no word (b, R10; in the release too)
`hidden_ranks_run_alone.sh`. I11; joining.md#a-cleared-environment admits it. Cause: `must_be_joined` (supervisor.cpp:47) is set only with `--stage`. Rule: say, or fail, whenever none of several ranks has joined. The script accepts only a failure or one job.

## 10. A dead connection to a host that answers fails after 152 s (c, second half; new)
`dead_connection_fails_late.sh`. A rank's exit with 3 is unseen for that long. The release took 28 s. O9, although running.md states the two minutes. Cause: end_watch.cpp:102 excuses silence for 120 s, as long as any rank of that host answers the probe (keeper.cpp:111). Rule: the probe says which ranks are there, and an unbroken run of good probes excuses only as long as TCP can back off.

## 11. `status` shows another job's rank as running in this one (f; in the release too)
`status_shows_heir_of_port.sh`. It says "3 running" of a job of two, with the other job's labels. O13. Cause: src/wire/greeting.cpp:22 leaves the job's id out of the signature of a status call. Rule: sign with the id whenever the asker knows it, as from a job folder.

## 12. `LandfallJobStuck` misses `next_view` (g; in the release too)
`alert_stuck_misses_next_view.sh`. O19. Cause: src/report/prometheus.cpp:153 has only the ledger's operations, and not `awaits_view`.

## What held (one run each)
Three stages with a rank moved twice, or off a dead host (ranks 0 and 1 each); `status` between stages with a moved rank; `top` with 1 of 2 and 2 of 4 ranks slow, and on an even job.

## Leads (read, not run)
- notes.cpp:48: the real rank of `run -n 1` may now leave no notes.
- supervisor.cpp:176 looks only at a local rank's own group, so a wrapper that makes another hides a stopped program.
- diagnosis.cpp:77: one rank in `next_view` makes every rank with only receives `late`.
