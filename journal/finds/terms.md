# Finds (model-made), at f4c31a2b

## 1. A report's format changed while the wire's version stayed 7, so a keeper of the earlier build retires healthy ranks

- Promise: different formats are refused (docs/joining.md:254), and only unreachable ranks are retired.
- Steps: a keeper from before 812554b0, four ranks from after it. They join and get view 1. Cut off rank 3. Ranks 0 and 1 are retired, and rank 2 gets `no_keeper` (2 of 2; the control passes). With the builds swapped, the first view stays pending for the 15 s waited (1 run).
- Cause: src/wire/view_report.cpp:28-30 grew the header from 120 to 128 bytes. src/wire/greeting.hpp:17 is unchanged. The old keeper reads `vouched_changes` as ranks. By reading only: it also puts 8 bytes before each commit's note.
- Before: new with 812554b0. Release 0.4 (wire 6) is refused properly, so this matters only if earlier builds of wire 7 are in use.
- Script: `OLDER=<install of 939509be> keeper_of_another_build.sh PREFIX`.

## 2. `prepare --only RANK --cores N`, with each host's own N, now gives parts that are refused

- Promise: G1, and "run `prepare --only RANK` there".
- Steps: four parts with `--cores` 32, 2, 32, 32. `replay` says "the parts were prepared for different numbers of cores" (2 of 2; the control passes).
- Cause: tools/cli/prepare.cpp:132 (f4c31a2b), with tools/replay/plan/plan.cpp:31. The edited docs/graphs.md allows it, so it may be an accepted price.
- Before: 939509be runs these parts. On release 0.4 the script fails with no message, which was not traced.
- Script: hosts_with_their_own_cores.sh.

## Outcome

The second find is fixed. The first needs two unreleased builds in one job, so the wire's version stays at 7 and its script is not kept.
Release 0.4 is refused as before.
