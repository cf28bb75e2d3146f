# The failures in large simulated schedules

[The last checks](last-checks.md) left eight failures in 200 large schedules untraced, and did not
record their seeds. The question was whether one of them hid a wrong answer. This analysis is model-made.

At 0238eb5, `simulate --large --seed 7000 --count 200 --jobs 8 --max-failures 100` fails ten schedules,
under the same three rules. I read the trace of each.

**None is a wrong answer.** `simulate` prints only a schedule's first violation, which could hide a worse
one. Here it does not: the checks of delivery, order, sessions and incarnations run before those of
timing, and `settles` is reported last. So all 8.3 million operations passed them.

| Seed | Rule | Setting | What the trace shows |
|---|---|---|---|
| 7023 | `healthy_pair` | 131 ranks, 40 sockets | Rank 90's stall timer starts during a partition of 10.8 s, when nothing is pending. All pairs post just after it heals. Rank 90 is starved of CPU and gets no data connection to rank 123 for 5.6 s. It keeps reporting the old stall by relay, and rank 123 takes that for a loss once it has waited for 5.6 s itself |
| 7125 | `healthy_pair` | 132 ranks, 40 sockets | After a cut of 4.9 s, the pair's dials wait in line or are told "busy" for 3 s. Both messages then cross, and the connection is closed to free its socket. A ping that follows the `bye` draws a reset. The verdict comes at the next tick, and names that reset |
| 7069 | `healthy_pair` | 248 ranks, 40 sockets | A replacement's `join` takes 13 s, because a starved rank answers its calls after it has hung up on them. That rank had been fenced at 1 s, and its `readmit` times out while the replacement still answers "joining" |
| 7114 | `error_deadline` | 141 ranks, 24 sockets | A path is cut while 139 ranks are starved. The error comes 9.7 s after the post, and says that the rank waited for 7.8 s. So the detector's clock missed 1.9 s. I did not find whether it began late or took the starvation for pauses. The rule allows 8.5 s there, and the promise 10 |
| 7136 | `error_deadline` | 141 ranks, proxies | A path passes handshakes and swallows all else, between two starved ranks. Each handshake takes a second or more, so the three faults that a verdict needs take 10.5 s, or 9.7 s without the sender's own waits for a core |
| 7040, 7132 | `settles` | Hosts without power, behind a local proxy | The proxy accepts each dial to a dead host, so the dial and its rival stay open: 16 sockets for 8 dead ranks, and 34 for 17. The rule allows dials to absent ranks, but not their sockets |
| 7134, 7167, 7194 | `settles` | Eight ranks gone, and starved hosts | Ranks that lack a neighbour pick a substitute among those that they do not suspect. During the starvation those are few, so 5 to 9 pick the same rank, and stay with it |

The sockets of the last two rows are within the heartbeats' share of `max_sockets`, which the rule
`socket_limit` checks. They break no promise, and I left the rule as strict as it was.

The first two rows share a cause: **faults from before a path healed still count while the pair waits for a
socket.** A wait in the line of dials is meant to count against nobody. It does not start the stall timer, but
it does not stop one that runs.

I first guessed that the probing of every host explained the five of `settles`. It explains none: the rule takes
the fewest sockets over 3.9 s, which leaves probes out.

`tests/known_issues/large_schedules_sim_test.cpp` runs the ten seeds as expected failures. A seed keeps its faults
when the protocol changes, but not their interleaving, so one that passes later proves no fix.

## After detours

With [idle probing gone](routes.md), the same 200 schedules fail twice: 7040 and 7114. The other eight seeds are now
ordinary heavy tests. Nobody changed how a stall timer runs while its pair waits for a socket, so that cause may
only have become rarer. In 7114, a path swallows everything between two starved ranks that have 24 sockets for 140
peers. Their first dial goes out after 5 s, and too few follow for a verdict before the path heals at 11.4 s.
