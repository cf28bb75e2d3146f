# A clean close was taken for a crash

**Found by** the simulator, and then on real processes by model-made tests of the collectives and of incarnations.

**How it showed.** A rank was cut off for a second while another closed. It got `peer_lost` in place of `peer_left`, which
failed a collective that had finished everywhere else.

**Cause.** A closing rank left without telling a neighbour that had been quiet for 0.5 s, and waited only 1 s for one whose
connection had broken. That neighbour then took refusals for a crash before the news came by relay, if it ever did.

**Fix.** It waits for both until their silence is longer than a hiccup. [Refusals](147-refusals-from-a-firewall.md) also
leave the relays time.

**Test.** `Closing.DuringAHiccupIsStillLeavingThoughNobodyElseCanSaySo`, which fails without the wait.

**Cost.** Beside a neighbour that has just stopped, or crashed on another host, `close` can take 5.6 s. Its bound stays 6.8 s.
