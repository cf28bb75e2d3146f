# Ranks listened on more addresses than they were told to

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** A local job listened on a routed address of `lo`. With host names in the hosts file,
`LANDFALL_INTERFACE` did not limit listening.

**Cause.** Addresses are ranked with loopback last, also within `lo`. A name was never compared with the
chosen address.

**Fix.** `lo` means its loopback address. A rank looks up its own name, and listens only on the chosen address
if the name gives it. If the name gives another network, or only loopback, the rank still listens everywhere:
it has one listener, and must be found at both.

**Test.** `Interfaces.LoMeansLoopbackEvenBesideARoutedAddress` and `ANamedOneLimitsListeningWithHostNamesToo`.
They were seen to fail on the released code.

**Cost.** A site that routes to an address on `lo` must name that address or its subnet.

**What the first fix broke.** A model-made review found that no job started where a host's own name gave both
networks there, and only the other one elsewhere. The name must now give the chosen address alone
(`Interfaces.ANamedOneLeavesARankListeningWhereOthersKnowItsName`).
