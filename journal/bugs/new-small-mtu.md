# `--mtu` under 1280 never started

**Found by.** A model-made test of the launcher and the guards, on real processes.

**How it showed.** Building the links failed.

**Cause.** The kernel drops IPv6 from such a device, and the next command configured IPv6.

**Fix.** The size is set afterwards.

**Test.** `RunCommand.GivesLinksTheSmallestMtu`. It was seen to fail on the released code.

**Cost.** None.
