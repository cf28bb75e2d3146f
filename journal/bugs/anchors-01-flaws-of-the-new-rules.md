# Five flaws of the keeper's new rules

**Found** by a model-made test of those rules, within minutes of their landing.

**Cause.** (1, 2) A replacement in `join` could be the only anchor. It neither reports nor has a
lifeline, so a second restart was refused, and for good if the first died there. (3) In a job without
views, only the old keeper knew which ranks had closed. (4) A rank's return delayed retirements once
for each length of the log, and an earlier hiccup used that up. (5) If the keeper started amid the
joins, only some founders pledged, and it waited for the rest.

**Fix.** (1, 2) The keeper's host stays spared only while an anchor lives that was told so. (3) Such
ranks report the closed ones. (4) The count begins anew whenever half of the ranks are heard.
(5) Only a founder that has followed another keeper shows that the job has had one.

**Test.** The scripts of `tests/faults/anchors`.

**Cost.** None.
