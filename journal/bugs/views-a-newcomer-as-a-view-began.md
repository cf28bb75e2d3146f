# A newcomer that came just as a view began was never let in

**Found** by `simulate-plane`, in 1 of 1,500 schedules. A view was entered with a rank vacant. A member heard of that rank's next
process before it had taken the view, and the job then ran on without the newcomer, which waited for good.

**Cause.** News of a newcomer ends the present view, but between two views there is none to end. Entering one checked only
that a vacant rank had no session.

**Fix.** A view also ends at once if a vacant rank is known to have a later process.

**Test.** The seeds 700451 and 7001937 failed before, and pass. They replay only on their own code, so no lasting test has this order.
