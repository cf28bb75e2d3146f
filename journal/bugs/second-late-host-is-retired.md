# Of hosts that return from an outage, the slower one is retired

**Found by** `keeper/late_hosts_lose_the_checkpoint`, which failed in CI, and by model-made schedules of `simulate-launcher`.

**How it showed.** Two hosts with both copies of a part got the network back together, and one was retired: in 1 of 48 runs, and 26 of 96 on
crowded cores. In the simulator, 7 of 450 outages cost a host that was 2 to 6 s late its ranks.

**Cause.** A wait ended at once when its reason did, although that very moment showed that the fault was healing.

- Both partners were overdue, and only `LastCopies` held their retirement back. The first one's report ended that, and the keeper retired the
  other 4 ms later. A trace showed this in all 26 runs. The other guess, that the first reports of a late rank lose it a dispute, showed in none.
- The keeper knew of an outage only by broken sessions, and only once most of all holders had reported those. An outage of under 7.7 s breaks
  none, and half of the ranks are enough to accuse.

**Fix.** Those that are missing get a hiccup's time from the others' return. The copies of a rank that was silent count only 8.7 s after it is
back. Ranks report whether they have lately missed most of the job, and the keeper goes by most of those that it hears, once
those are half. A first form also waited while it heard fewer, and so never told a minority that it was cut off, which an old test caught.

**Tests.** That script then held in 128 of 128 crowded runs. `LateRanks.WithTheLastCopiesGetAHiccupsTimeFromTheirPartnersReturn`,
`LateRanks.GetAHiccupsTimeAfterAnOutageThatBrokeNoSession`, and `ALaunchedJob.KeepsTheRanksOfAHostThatIsLateAfterAnOutage`.

**Cost.** A host that is really lost in a short outage, or while its partner is silent too, is retired up to 8.7 s later. A report has one more field.
