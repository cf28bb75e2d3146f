# `status` blamed the tags for a cut

**Found.** By a model-made test of the operator's tools.

**Cause.** It paired any unreceived send with any unmet receive.

**Fix.** A send whose channel and tag match a receive is a message on its way, and `status` points
to the link.

**Test.** tests/faults/launcher/status_blames_tags.sh.

**Cost.** None.
