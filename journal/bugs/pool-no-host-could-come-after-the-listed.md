# No host could be added once those of the hosts file had all left

**Found.** By a model-made test of a job's age.

**Showed.** Agents were started by hand, and the listed hosts were replaced one by one. The next
agent said that no supervisor answers.

**Cause.** A newcomer asked only the hosts of the file.

**Fix.** If none answers, it asks those that the job's folder lists.

**Test.** `pool/host_comes_after_the_listed_have_left`.

**Cost.** None. Without a shared or copied folder, one listed host still has to stay.
