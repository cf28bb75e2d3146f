# Remembering revoked channels

A rank must know every revoked channel for as long as the job runs: an operation on one that it had
forgotten would wait for ever, since the other end drops stragglers without a reply. Each kept its
reason twice, and cost every new session a 48-byte frame in its queue. A soak showed the growth.

| Option | Why not |
|---|---|
| Forget the oldest | The hang above |
| Ranges of ids | Compact only if programs count upwards, so it bounds nothing |
| Refuse a `revoke` past a limit | A failed collective must end its channel, and a peer's revocation cannot be refused |
| Charge the early budget | It is never given back, so the budget would close for good |

What was built: all but the last 1,024 shrink to an id in a set and in a list, about 16 bytes, and
travel many thousands to a frame. The revocation that reaches 2^22 revokes every channel, with an error that
names the limit. Every rank comes to that by itself, since each hears all that any other has. The limit
is one revocation every 0.15 s for a week, and by arithmetic about 60 MB.
