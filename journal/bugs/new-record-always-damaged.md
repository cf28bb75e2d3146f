# A record that was always damaged stayed pending while small frames passed it

**Found by** a model-made test of noise, on real processes.

**How it showed.** A path damaged every packet of over 1,000 bytes, past TCP's checksum. A send of 8,000 bytes was
pending after 80 s, since its peer sent a record the other way every 3 s.

**Cause.** After each repair, the confirmations of those records go ahead of the lost message. They were acknowledged,
and that counted as progress. The sender's own urgent records did the same.

**Fix.** Each `sync` shows whether a message was lost. If so, nothing is progress in the first 1.2 s of that connection
until some message arrives. The case above now fails after 6.5 to 6.6 s, with a record every 0.05 or 3 s.

**Open.** The sender's own urgent records still hide the fault, for as long as they keep coming:
`LateError.NotWhenARecordIsAlwaysDamagedWhileUrgentOnesPassIt`.

| Option for that | Why not |
|---|---|
| A timer for the oldest message, which only its own arrival stops | A lost message goes to the back of the line. Under steady resets it could wait there while all others arrive, and a healthy peer would be lost |
| No progress while the lost message is the next to be acknowledged | I built this first. It missed a refused sender, whose message waits to be asked for while urgent ones pass |
| Only the lost message counts, or a record that is as large | I shipped this next. A model-made test sent records largest first under steady resets, and lost a healthy peer while 837 sends were confirmed |

**Tests.** `Noise.ConfirmationsThatPassARecordExcuseNothing` and `Noise.ConfirmationsThatPassAStreamOfRecordsExcuseNothing`
fail without the fix. `Noise.OfSteadyResetsLosesNobodyWhoseRecordsShrink` fails with the last option. They are
simulated, since the kernel lets no rule rewrite packets in the user namespaces of the cluster tests.

**Cost.** Of 40,000 fresh schedules of flows 41 failed before and 37 after, and of 40,000 ordinary ones 4 and 4.
If resets let none of a rank's messages through for 6.6 s, it now loses the peer although its confirmations pass.
They used to keep such a session until a record crossed by luck.
