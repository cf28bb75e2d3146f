# `attach` believed another user's files

**Found** by a model-made test of leads from a review. The user had made a detached job's folder with umask 002. Another user of the group wrote
`status` and `output.2` there. `attach` printed that result and gave 0, while the job ran.

**Cause.** The files of a detached job's folder are read and written by their paths, with no look at their owner.

**Fix.** Each host *seals* the folder when it takes it, and `attach` does at each look. That takes the right to write away from the group and
from others, and refuses a folder in which another user has a file. A folder that cannot be closed, or is sticky, is refused.

**Not chosen.** Refusing every folder that the group may write would turn away all users with umask 002.

**Test.** `launcher/attach_trusts_another_users_files` failed before.
