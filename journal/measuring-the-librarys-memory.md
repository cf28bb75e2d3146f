# Measuring the library's memory under load

## The problem

With `landfall chaos --messages 150000`, seeds 31203 and 34002 broke the `memory_budget` rule by up
to 14 MB. Early arrivals kept to their budget, and a heap profile found 35 MB live in the library
where the rule had charged it 85 MB.

The rule took the process's private resident memory and subtracted the sizes of the workload's
blocks. That is wrong in both directions. Hundreds of megabytes of blocks come and go in the same
heap, and the holes between them stay resident, so they were charged to the library. And a receive's
block that nothing had written yet was subtracted although it was not resident, which could hide a leak.

## Options

| Option | Verdict |
|---|---|
| A larger allowance | It would hide real growth too |
| Counting the library's calls of `malloc` | It misses stacks, mappings and the library's own fragmentation |
| Blocks in shared anonymous pages, which `/proc/self/statm` counts apart | Chosen. One reading gives the private memory, and nothing is subtracted |

## Result

Both seeds side by side for 35 s on a 32-core host, three times each way, alternating. The rule and its
limit are unchanged.

| | Runs that broke the rule |
|---|---|
| Sizes subtracted | 5 of 6 |
| Blocks in shared pages | 0 of 6 |
