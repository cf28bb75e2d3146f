# Ranks listened on more addresses than they were told to

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** A local job listened on a routed address of `lo`. With host names in the hosts file,
`LANDFALL_INTERFACE` did not limit listening.

**Cause.** Addresses are ranked with loopback last, also within `lo`. A name was never compared with the
chosen address.

**Fix.** `lo` means its loopback address. A rank looks up its own name, and has one listener for the chosen address
and one for each that the name gives.

**What stays.** If the name gives loopback, or an address that the host does not have, the rank cannot know where the
others will call. Listening on less would keep such jobs from starting.

**Test.** `Interfaces.LoMeansLoopbackEvenBesideARoutedAddress`, `ANamedOneLimitsListeningWithHostNamesToo` and
`ANamedOneAndThatOfTheHostsNameAreAllThatARankListensOn`. They were seen to fail without the fix.

**Cost.** A site that routes to an address on `lo` must name that address or its subnet. If a host's name gives one
network there and a third one elsewhere, the job does not start. Serving that case means listening everywhere in all.

**What the first fix broke.** A model-made review found that no job started where a host's own name gave both
networks there, and only the other one elsewhere. A rank now listens on all that the name gives
(`Interfaces.ANamedOneLeavesARankListeningWhereOthersKnowItsName`).
