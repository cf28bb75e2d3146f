# Commands hid the cause

**Found.** By a model-made test of a campaign. On an ended job they could not open a folder. A drain
with a bad spare did not show ssh's error. `add` ignored other slots for a known host.

**Cause.** None of the three looked at what was known.

**Fix.** They name the job's status, pass on the spare's last problem, and refuse the slots.

**Test.** launcher/commands_work_on_a_full_disk.sh and pool/requests_give_the_cause.sh.

**Cost.** None.
