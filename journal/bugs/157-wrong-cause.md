# `join` named the wrong cause or the wrong ranks

**Found by.** A model-made test of a job's start, on real processes.

**How it showed.** Another secret was blamed on a firewall. Without rank 0, ranks that had come were called
missing, and a root that had died was not named. A failed start's folder failed the next try. Link-local
addresses were not named.

**Cause.** The last refusal was printed in place of the mismatch. A rank knew only its own branch of the tree.
A listed port that refused was taken for a crash.

**Fix.** `Attendance` keeps the mismatch, pools who has come in every call, names a rank that came and went,
and waits for one that refuses.

**Test.** `Startup.AnotherSecretIsNamedEvenAfterItsRankHasGone`, `EveryRankNamesAMissingRootAlone`,
`ARootThatCameAndWentIsNamed`, `TheFolderOfAJobThatFailedToStartServesTheNextTry` and
`Interfaces.HostsWithOnlyLinkLocalAddressesAreToldSo`. They were seen to fail on the released code.

**Cost.** Each answer between gathering ranks carries a byte for each rank.

**Later.** The test of link-local hosts failed once in 20 runs, when both hosts drew the same port and each rank
reached itself. The hint about link-local addresses now comes in that case too, and the test forces both cases.
