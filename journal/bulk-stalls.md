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
| Only the window gives grants | Silent sources held it, and made the link look slow. Another bad path was first tried after 7 s | A source that is passed over gets 4 KiB outside it: within a tick on a new stream, and later within a sixteenth of the link |
| Only a failed attempt decides | That attempt waited for a peer that had paused | `StallTimer::review` decides at 7.6 s, for records and tiles alike |
| A stuck attempt is repeated at once | One began at 4.9 s and proved nothing, and a pause of 2.4 s held up the next | One that would begin just before 5 s keeps its stream until then |
| Sources wait for a stream in one queue | With 24 sockets, 16 bad paths took 8.4 s and 24 took 9.0 | Those that a further fault cannot yet decide go last: 7.9 s and 8.1 s |

## Limits

A corrupt chunk shows only at its end, and the first of a transfer has 43 KiB, which is 17 s at 2,500
bytes a second.

A verdict takes three attempts, and each holds a socket for 0.7 s. So with many more bad paths than
streams, the last comes after about 2.1 s times their ratio. In the simulator with 24 sockets, 18 paths
took 7.7 s, 20 took 8.3 s, 36 took 8.8 s, 50 took 11.1 s and 100 took 21.4 s.

When grants are swallowed, only the receiver has evidence. If it pauses too, the sender's error waits
for its verdict, which leaves most of that pause out.
