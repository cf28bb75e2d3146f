# When a tile has stalled

## The problem

The receiver gave a sender up after 6.4 s of silence. Silence has innocent causes: a page fault, a queue
of dials, a peer that is short of sockets. And on a path that drops only large packets, the receiver sees
nothing else, so it could not name the cause.

## The design

Both ends keep a `StallTimer` for each peer, as in failure-detector.md. A verified chunk clears it. So
does a stream that still moves bytes after a second of work, or a slow tile would join two hiccups into
one. A silent receiver repeats its receipt every 0.2 s, so that TCP has something to get stuck on.

After a chunk is lost on its way, the next are sized to take 0.2 s, between 256 and 4,096 bytes, and
double with each that arrives. They do not shrink when nothing came at all. A tile would then crawl past
a wrong MTU for hours instead of failing with the hint.

## What failed

| First rule | What happened | Now |
|---|---|---|
| A stream's age proves it | With three movers, attempts rotated over idle streams that were old enough, and no verdict ever came | Only time at work counts, and a fault closes the source's idle streams |
| A stuck stream is replaced at once | At 250 kbit/s, acknowledgements queued behind chunks. A tile took 17 s instead of 11, and came within an attempt of a verdict | The first stuck stream gets 0.9 s more, and the timer is dated back |
| A quarter of the sockets for pulling | With 24 sockets and 12 bad paths, a verdict took 11.2 s | Each source in trouble makes room for another, up to three quarters |
| A verdict names a rank | It could fall on that rank's next session | It names an operation, and lapses if that has been decided |
| Any moved byte is a sign of life | A stopped process's kernel sent one burst when its path healed, and its loss came seconds late | Only a flow counts |

## Limits

A corrupt chunk shows only at its end, and the first of a transfer has 43 KiB, which is 17 s at 2,500
bytes a second. Verdicts on many more bad paths than there are sockets come later than 7.8 s, since each
attempt holds a socket for 0.7 s.
