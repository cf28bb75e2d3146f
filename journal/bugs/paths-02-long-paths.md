# Long paths gave errors late, and lost peers that had a detour

**Found** by a model-made test of paths.

**Cause.** The path's round trip passed for a busy host, so each attempt waited four times as long. Three were needed, and a search had no say.

**Fix.** TCP's round trip is taken out. On a long path two failed connections decide, if the second was opened after 5 s.
A trial that advances holds the verdict, and one that reaches the peer starts the clock afresh.

| Simulated round trip, s | 0.2 | 0.3 | 0.6 | 0.8 | 1.0 | 1.25 | 1.5 |
|---|---|---|---|---|---|---|---|
| Error if large packets are dropped, before | 11.3 | 11.7 | 15.8 | 17.9 | 20.8 | 21.8 | 42.6 |
| After, for a record | 7.6 | 7.6 | 8.5 | 8.6 | 10.0 | 11.9 | 7.8 |
| After, for a tile | 8.5 | 9.3 | 11.9 | 14.3 | 17.1 | 11.9 | 15.1 |
| Detour round a dead link, before | yes | yes | yes | some | no | no | no |
| After | yes | yes | yes | yes | yes | yes | no |

The first row's messages were all pulled. After these runs, a repair's steps came to hold this verdict too, until 9 s.
A trial reaches the peer after 1.4 s and five round trips, and a notice takes one more. So 10 s allow about 1.4 s.

**Test.** `LongPath.*`, and the scripts of `hiccups`.

**Wrong guesses.** I first let [any replacement decide](../patches/any-replacement-decides.patch). Tiles then failed within 9.6 s up to a round
trip of 1 s, but [a hiccup lost healthy peers](../finds/hiccups.md). No rule has both: a first message meets a hiccup only after its dial,
and 5 s and two dials of 0.8 s round trips are over 10 s.

**Undone for tiles.** Two hiccups still lost a tile's sender at a round trip of 0.5 s, in 20 of 20 runs of `tile_meets_two_short_hiccups` on quiet
cores. We first blamed `has_failed_twice`, but both that script and `tile_meets_two_spells_of_damage` failed without it. Taking out
[the puller's changes](../patches/tiles-fail-sooner-on-long-paths.patch) mended both. So the table's row for a tile is that patch's, and
The rule stays for records. A tile that stayed pending was [a bug of its own](paths-08-tiles-hung-on-long-paths.md), and so are [two hiccups](paths-09-two-hiccups-on-a-long-path.md).

**Cost.** Five more words to clear for each chunk.
