# A record that was always damaged stayed pending while small frames passed it

**Found by** a model-made test of noise, on real processes.

**How it showed.** A path damaged every packet of over 1,000 bytes, past TCP's checksum. A send of 8,000 bytes was
pending after 80 s, since its peer sent a record the other way every 3 s.

**Cause.** After each repair, the confirmations of those records go ahead of the lost message. They were acknowledged,
and that counted as progress. The sender's own urgent records did the same.

**Fix.** Each `sync` shows which message was the first to be lost. In the first 1.2 s of that connection nothing is
progress until that message has arrived or ended, or a record has arrived that is as large. The case above now fails
after 6.5 to 6.7 s, with a record every 0.05, 0.5 or 3 s.

| Option | Why not |
|---|---|
| A timer for the oldest message, which only its own arrival stops | A lost message goes to the back of the line. Under steady resets it could wait there while all others arrive, and a healthy peer would be lost |
| No progress while the lost message is the next to be acknowledged | I built this first. It missed a refused sender, whose message waits to be asked for while urgent ones pass |
| Only messages count | Urgent records still hide the fault |

**Tests.** `Noise.SmallFramesThatPassARecordExcuseNothing` and `Noise.ConfirmationsThatPassAStreamOfRecordsExcuseNothing`
fail without the fix. `Noise.ThatLetsSomeRecordsThroughOnEachConnectionLosesNobody` guards the other side. They are
simulated, since the kernel lets no rule rewrite packets in the user namespaces of the cluster tests.

**Cost.** Of 40,000 fresh schedules of flows 41 failed before and 37 after, and of 40,000 ordinary ones 4 and 4. In 400,000
more, the same 29 failed. I also swept 432 scripts, most with a reset every 0.4 to 2 s for 20 s, on slow links or with a slow
rank. 78 lost the peer before, and 85 now. In each of the 11 that are new, none of the sender's records had arrived for 6.6 s.
Confirmations used to keep such a session until a record crossed by luck.
