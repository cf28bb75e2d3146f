# A heterogeneous Slurm step failed without a cause

**Found by.** A model-made test written from public reports about other libraries.

**How it showed.** The ranks were not where Slurm's node list put them, and `join` blamed a port or a
firewall.

**Cause.** Such a step's variables do not give each rank's node.

**Fix.** The errors that follow from it say that the rank is on another host than listed, and that such a step
needs a hosts file or a job folder. It still cannot meet through the node list alone, unless its placement
happens to match.

**Test.** `Startup.ARankOnAnotherHostThanItsLineSaysIsToldSo`. It was seen to fail on the released code.

**Cost.** None.
