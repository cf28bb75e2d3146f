# Errors are still late on a slow link that drops large packets

**Found** by a model-made test of paths, with three ranks at 100 kbit/s.

**Cause.** The peer's records hide the first 2 s of the trouble. Padded trials then clog the link, so that one of those records takes 1.5 s
and earns a fresh start.

**Fix.** Only in part, by the [changes for long paths](paths-02-long-paths.md). Twelve errors took 7.3 to 14.9 s, five of them over 10. The finder had seen up to
24 s, and 14 s in c8457b1c. With [the first rule](../patches/any-replacement-decides.patch), 14 of 14 took under 9.1 s, but that lost healthy peers.

**Test.** `paths/late_error_on_a_slow_link_among_three`, which is expected to fail.

**Cost.** None.
