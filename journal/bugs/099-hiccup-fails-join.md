# A hiccup failed `join`

**Found by.** A model-made test of a job's start, on real processes.

**How it showed.** A cut of 4.3 s, a pause of 4 s while the others closed, a suspension longer than
`join_timeout`, and files that appeared late each ended it.

**Cause.** Unanswered dials were fatal after `peer_timeout`. The roster was offered for 3 s. The deadline
counted stopped time. A cached look-up was believed over the file itself.

**Fix.** Only a definite answer ends a join early. The roster is offered for 5.5 s, the deadline moves by the
time spent stopped, and files are opened, not looked up.

**Test.** `Startup.OutlastsACut`, `ARankThatIsPausedGetsTheRosterAlthoughTheOthersCloseAtOnce`,
`DoesNotCountTheTimeForWhichItWasSuspended` and `JobFolderIo.ACachedLookUpThatMissesAFileFailsNothing`. They
were seen to fail on the released code.

**Wrong guesses.** Having a closing rank give the roster. By then its engine takes no calls, and only its
health thread is left.

**Cost.** A firewall or a crashed rank is reported at `join_timeout`, not after 6 s. A stopped child holds up
its parent's `join` for 5.5 s, not 3.
