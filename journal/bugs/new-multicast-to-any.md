# A group's multicast to any rank waited for the whole job

**Found.** By reading, as a lead of a model-made review.

**How it showed.** With `Sources::any()` as the receivers, the root of a subgroup waited for ranks outside it for ever, or failed
when one of them left. No data was wrong.

**Cause.** `any` was expanded to the job.

**Fix.** It means the group's members, at the root and at the receivers.

**Test.** `Multicast.ToAnyRankMeansTheMembersOfItsGroup` fails without the fix.
