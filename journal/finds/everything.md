# One record of every kind of request, and two finds at the keeper

Model-made. Paths are under `src/`. The scripts need root. No run lost confirmed data or gave a wrong answer.

**1. `busy_keeper_leaves_no_legacy.sh`** (V11; the first row of keeper.md's table). The keeper is killed, and rank 3 with it, while the ranks' reports of a
commit wait in its sockets. Its host and the network stay up. The new keeper hears 3 of 4 ranks and never becomes sure: `next_view` gives `no_keeper`
(watched for 40 s with the default timeout). The same with a folder. Expected: rank 3 is retired as usual. Unlike leads 12, it takes one kill.
- Cause (from reading; no packets were captured): the kernel resets a dead process's socket that has unread bytes, and only an orderly end leaves a legacy
  (membership/hotline.cpp:65-68, keeper_line.cpp:153). So all holders must report (arbiter.cpp:39).
- Runs: 8 of 8, with the keeper paused for 50 ms before the kill; control 0 of 6. With no pause and steady commits (`BUSY=1`), 7 of 16.
- Rule: whether a keeper may take over must not depend on FIN or RST. The rule of leads 1 needs no legacy.

**2. `short_cut_gives_no_keeper.sh`** (F7, V4). One rank is cut off for 4.6 s as it calls `next_view` or `commit`. The call fails with `no_keeper` at 6.4 s,
1.8 s after the link has healed. The manual's recovery loop throws on that. It needs the SYN timing of Linux before 6.5 (P2 allows 5.9), which the script
sets in its own namespaces with `tcp_syn_linear_timeouts=0`. With the newer timing it passes (5 of 5), and so do barriers with the old (15 of 15 cuts).
- Cause: a call dials each address once, and leaves repeats to the kernel (bootstrap/rpc/call.cpp:72). The second call's SYNs go at 3.4 and 4.4 s, and it
  times out at 6.4 s. The request then fails with no further try (node/views/reporter.cpp:179), though views.md promises "one last call".
- Runs: 6 of 6, and 4 of 4 valid runs with `CALL="commit 2"`; control 0 of 6.
- Rule: give up only after a dial that began after `peer_timeout` has failed, or redial every few tenths of a second. Keep the bound of keeper 18.

## The record: `whole_record.sh PREFIX SEED SECONDS`

`member.cpp` makes sends, receives, subscriptions, offers, gets, six collectives, views, commits and saves, with idle waits and `at_once`. `faults.py` kills or
stops it at 11 named steps, and adds replacements, closes, partitions, resets, corruption, slow pages, and a keeper that is killed, paused or cut off.
`check.py` has over 30 rules. It does not cover `finish`, drains, spares, the launcher, or the loss of a whole job. The Python has not been run through mypy.

- 72 runs on the release build: 3.6 million sends, 765,000 gets, 259,000 collectives, 43,000 saves and commits, 973 views and 2,045 faults.
- 41 runs on a build with AddressSanitizer and assertions: 1,188 faults, and no crash.
- Five planted faults were all caught. In a copy of the library: confirming before queueing (M2, B1), a commit that keeps the last note (V5), and a skipped
  `withdraw` (S3). In the client: `PLANT=late` and `PLANT=byte`.
- Six alarms were the harness's, which was mended (seeds 109, 212, 301, 305, 309, 407).

## R1 and R2

- **R1's alarm comes from a late injector alone.** record/history.py dates a kill before it makes it, and history_check.cpp:112 excuses only sends posted
  within 0.5 s of that date. With 0.7 s between, 1 of 2 runs gave R1's alarm, and none of 2 without. The same record passes once the dates are corrected.
  R1's own record is gone, so this is a sufficient cause and not a proof. Rule: date a death after `wait`.
- **R2 did not come back** in 1.9 million accepted offers and 326 kills or stops at named steps. Its script was not at hand. 91 successful sends had no
  recorded arrival. Each had its own job that entered a dead rank's queue while the send was pending, and never ran, which M2 allows.

## Leads

- With `TIMEOUT=0.4` or `0.6`, overlapping faults and crowded cores, 14 runs had requests, most of them gets, that waited for over five timeouts. In the 12 looked
  at, the longest took 6.9 s, and 26 had no result in the record. Not traced. Seeds: 805, 807 and 815 (`PROFILE=network AT_A_TIME=2`), and
  900, 903 to 910, 912, 913 and 919 (`PROFILE=all AT_A_TIME=3 RANKS=7`, sanitized).
- In seed 911 a rank that was never paused, nor on the small side of a split, was retired. The keeper may have been on the small side. Not traced.
- Other waits that leave a SYN to the kernel (joining, roll calls, aborts) under the old timing.
- Read only: `no_keeper` says that "the present view goes on", but the view has ended if the keeper answered once (reporter.cpp, `may_regroup_`).
