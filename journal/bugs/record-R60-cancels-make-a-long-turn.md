# Half a million cancels made one long turn

**Found.** By `Heavy/Depth.CancellingReceives`, with turns of 30 and 39 ms where 20 are allowed.

**Cause.** Cancels of receives with several sources wait in line, and each held a whole
`Cancellation` and a small block. glibc merges freed small blocks all in one call. On 64 ranks that
turn took 14.5 to 15.5 ms in four runs of four, and under 1 ms with `glibc.malloc.mxfast=0`.

**Fix.** A waiting cancel holds 24 bytes in a deque. The longest turn of the whole test was then 3.1
to 4.4 ms, in four runs on 64 ranks.

**Test.** The figures are from a copy of that test with 64 ranks and over 100,000 sets. With 512
ranks it passed once before the fix and once after, with turns of up to 5 ms. So this is the likely
cause of the old failures, and not a proven one. It later passed three runs of three on four crowded cores,
with turns of up to 9.6 ms.

**Wrong guesses.** Removing only the small block moved the long turn, of 5 to 15 ms, to the end of
the cancels. That was probably the heap being given back.

**Cost.** None.
