# Checks of the speed work, and of the fixes beside it

All three are model-made, by testers who had not written the code, on one crowded host. They found no lost message, wrong answer or false status.

| Check | Find | Outcome |
|---|---|---|
| Stages, saves, output and the job folder | [A dead link stalls all saves](bugs/dead-link-stalls-saves.md) | Mended for [silent programs](bugs/own-warning-stalls-saves.md). Open for those that print |
| | A detached job's saves took 52 ms, and not 10 | Mended, by sending an agent's messages at once |
| | [`chmod` leaves the secret behind](bugs/chmod-leaves-the-secret.md) | Mended |
| | [A folder that seems near drops confirmed steps](bugs/near-folder-drops-confirmed-steps.md) | That exception was removed |
| The path of messages | [An owner's gets starve](bugs/asks-starve-behind-grants.md) | Mended, and checked again by its finder |
| | Records queue among many slow peers | Open, and untraced |
| [Changed tests](scripts-that-changed.md), and [failing seeds](failing-seeds.md) | Two tests had got weaker | One is strict again. The other had shown a real bug, which now has a row |

All six finds of the first two checks were regressions. The last open one needs tiles in both directions, on 40 ranks with `--link 1gbit --path-rate 100mbit --delay-us 500`. The median record
then waits 27 to 32 ms, and had waited 2 to 8. The suspect is [the leap in the number of peers served](a-fast-rank-among-slow-peers.md).

## Not checked

No tester has tried the other mends in the table, the wait for the last stage's port, or the shorter wait for a swallowed call. Nor has one tried paths with jitter, the rules for chains, the notes of
mounts, or any of it under Slurm. The changed paths were not timed through C. The test that replaced the one for a near folder has had no second reader, and nor has the stricter test of the election.

## Leads

- A takeover soon after a host's loss may forget that its lines were unread.
- In `simulate --flows` at 5001229 and 5006294, a receive waits over 16 s for a replacement that is stuck in `join`. `--bundles` at 6002389 loses a healthy pair.
- On crowded cores, `SynLimit.OnAHostThatAllCallLosesNobodyAndRaisesNoRate` failed 2 of 10 runs, and `pool/short_campaign` once took healthy hosts for slow.
