# A rank that ran as root could not join a user's job

**Found** by a model-made test of the rule that Landfall trusts only its user's files. Under `sudo`, or in a root container, a rank got "cannot open
the hosts file: Operation not permitted". That rule had caused it, and no release has it.

**Cause.** The rank compared the owner of its launcher's folder with its own user.

**Fix.** The folder's name has its owner's number. The rank gets that name from its launcher, so no other user can choose it.

**Test.** `launcher/rank_runs_as_root` failed before.
