# A removed or cut `output` lost lines, with status 0

**Found.** By model-made tests of a campaign and of log rotation. After the folder was removed,
`attach` gave 0 with no line. After a cut, the copies stopped.

**Cause.** The supervisor went on writing to its descriptor, and copies went by the file's size.

**Fix.** Each sync checks that the name still leads to the file, and that this has all bytes that
were printed. Otherwise the write has failed, and the supervisor hands over.

**Test.** output/damaged_output_is_noticed.sh.

**Cost.** Rotating the only copy fails the job, which keeps its checkpoint.
