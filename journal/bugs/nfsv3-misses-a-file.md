# On NFSv3, a waiting process never saw a file

**How it showed.** On a server with times in whole seconds, 4 of 5 jobs failed to join, with "every rank came, but one has
stopped or ended since". `landfall judge job` missed a task's mark of success, and gave 255.

**Cause.** A client remembers an absence, and a listing, until another client changes the folder's time. A file that comes in
the same tick as the last look changes nothing that the client can see. A model-made review found this on a real server, in QEMU.

**What was tried and failed.** The review had mended the join by touching the folder by hand, so each reader that missed a file
touched the folder once a second. Then 0 of 5 jobs joined. A client knows its own change from the reply, and keeps what it
remembers. The review's touch had come from the other host. A touch by the writer would help only while the writer lives, and each
touch opens a new tick in which to miss a file.

**Fix.** A reader that misses a file, in a folder on NFS whose time has stood still for a second, drops its cached listing with
`posix_fadvise` and lists the folder. If the file is there, `mkdir` of its name is refused by the server, which clears the
remembered absence. That costs one listing for each change of the folder, and writes nothing. It lies under every read of a job
folder, so it also serves the keeper, spares and replacements. `judge job` looks only once, and does it at once.

**Test.** `nfs/join_misses_a_file` and `nfs/judge_misses_a_mark`.
