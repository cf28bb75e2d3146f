# An outage of 15 to 20 s at the launcher's host ended the job

**Found.** By a model-made test on hosts with a real sshd. The manual gave it 30 s.

**Cause.** TCP doubles its wait before each resend, so a connection may stay silent for twice as
long as the outage. ssh gave up after 30 s of silence.

**Fix.** The launcher and each host exchange pulses, and both act after 30 s without one. A silent
host is also probed over a new connection, and one answer restarts both clocks, once. ssh's own
limit is now 66 s.

**Test.** tests/faults/user/short_outage_ends_job.sh and
`Silence.ThatOutlastsAShortOutageEndsNothing`.

**Wrong guesses.** Pulses alone should have brought the resend at 26 s in time. The script still
failed, most likely since delayed acknowledgements lengthen TCP's first timeout. A deadline of a
minute would break the promise that a lost host's ranks fail in 30 s.

The first probes were killed after 4 s, and the launcher counted its looks and not the time. With 60
tests at once on four cores, 23 of 120 runs failed. Probes now overlap, which a slow login needs too.

**Cost.** Each remote rank has two more shells, each of which starts `sleep` every 2 s. Probes are 4
s apart, so only an outage of up to 25 s is sure to cost nothing. A host that is lost while nobody
reads its rank's output takes 66 s to fail.
