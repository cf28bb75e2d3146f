# A relay keeps a rank with an old keeper

**Found by** a model-made test of two keepers, `TwoKeepers.LoseNoRankWhoseLinkToTheNewOneStaysDead`, once [a change](../the-last-copies.md) had shifted its timing.

**How it showed.** Two ranks reached the new keeper only through others. When the old keeper woke, one of them stayed with that, and the job stood still.

**Cause.** A rank looks for a better keeper through the relay that last got through, which wins every race. That relay put calls through to the last keeper that it had
reached directly, even if it followed another by then.

**Fix.** A rank relays only to the keeper that it follows.

**Test.** That test.

**Left.** With the seeds 1 to 60 in place of its one, it fails four times. In the one that was traced, the rank came back, but too late for the test's 4 s. A search that
forgot its relay when it found its own keeper again did no better, with five. The rate of 0.6 was not measured.

## A command retires its own relay

`keeper/spare_and_retire_take_no_detour` failed in 1 of 40 runs of 0.6 on crowded cores. `landfall retire` gave 1 and said that the keeper had hung up, although its entry was in.
By the code, the retired rank had been its relay. A request whose relayed line ends is now made once more.
