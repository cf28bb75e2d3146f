# `retires_the_fewest` excused the partner of a victim's dead link

**Found** by a model-made audit of the project's record. The excuse came after a soak had broken the rule.

**Cause.** The soak was right. Once the victim's cut had healed, the pair had a detour again and nobody needed to go. The keeper has
since learnt to give a rank that has just come back time to be found.

**Fix.** The rule is as it first was: no rank that the fault did not strike may be retired.

**Test.** A patched campaign made only that case: a link of the victim dies, and 1 to 2 s later the victim is cut off, muted or stopped
for 7 to 9.5 s. On four ranks, 31 such faults retired nobody but victims.

**Cost.** None.
