# Making a hang visible

## Metrics

The docs told programs to call `inspect` and write the file in its callback. That needs a worker, so a job whose workers were
stuck kept its last, healthy file, and no gauge had an age.

| Who writes | Outcome |
|---|---|
| A job in the ready queue | The fault above |
| A progress thread | A slow disk would hold up records, or lose peers |
| A thread of its own, which asks for the snapshot directly | Chosen. If the control thread is stuck the file goes stale, which is an alert too |

A peer is about 40 series, so a dense job of 512 ranks would have stored ten million. The file has totals.

## Status

One sample of a healthy job with receives posted early shows a circle, and `status` called it a deadlock. It now takes two, and
a rank whose counters rose is no part of any chain.

A send on tag 9100 and a receive on tag 100 also looked like a circle. The command could have paired one rank's sends with
another's receives, but the log cannot, and each rank lists only its 64 oldest operations. The receiver knows both halves, since it
holds the message, so it does the pairing once for the log, the metrics and `status`. Holding one message while awaiting another is
also normal, so the words are "may not match", and `status` says so only of a rank that is not moving.

## ThreadSanitizer

A correct program linked to the installed library got dozens of reports, since the sanitizer cannot see atomics in code that was built
without it. Annotating each hand-off through weak symbols would have put a branch in every one, and would go stale unseen. A second
build of the library needs three commands, and `join` says so when it finds the sanitizer in the process.
