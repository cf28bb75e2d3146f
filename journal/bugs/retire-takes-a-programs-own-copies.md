# `landfall retire` took the last copies from a job that keeps its own

**Found** when [the same bug was mended for `Checkpoints`](retire-takes-the-last-copies.md), and shown by a model-made test.

**How it showed.** In a job that uses `View::commit`, the command retired two running ranks on two hosts at once, and gave 0.

**Cause.** A commit's note is the program's own, so the command cannot ask who has what.

**Fix.** It assumes what a checkpoint promises: that the data outlives one host. It refuses to take a rank that answers if the job would
then have lost a second host since its last commit. Ranks that left as planned do not count.

**What no fix can reach.**

- Data that does not outlive one host. Two jobs with the same log and the same answers may keep one copy or two. Protecting the first
  would refuse every retirement.
- A false `--dead` about ranks that nobody reaches. They look just as dead ones do, which is why the word exists. Refusing it leaves a
  job that has really lost most ranks with no way on. A rank that answers disproves the word, and that is checked.

**Cost.** A job whose data is in files is refused too, and its operator must wait for a commit or end the processes.

**Test.** `keeper/retire_takes_a_programs_own_copies` fails on 0.6.
