# A slow rank was lost while its records were crossing

**Found** by fresh simulated schedules: seeds 3815, 12143, 41034944, 41048076 and 41057344. On real processes, a short cut of a full link
of 200 kbit/s did the same.

**Cause.** An acknowledgement waits behind its writer's own records, so a clock that one fault had started ran on while bytes arrived,
once for 55 s. The sender also dialled needless second connections, and withdrew them after the peer had given up the first. The same
blindness delayed the error of a path that dropped large packets while records came the other way.

**Fix.** A rank that hears its peer and gets no acknowledgement asks by relay what has arrived. A dial that has greeted is not withdrawn.
Large records turn into pulls only when a connection has really lost one.

**Test.** `FalseLoss.NotWhenASlowRanksAcknowledgementsWaitBehindItsRecords`, and the two `FullLink` tests. With 90 runs at once on six
cores, those two failed 4 and 1 of 60 before, and 0 of 60 after.

**Wrong guesses.** I took an answer that all had arrived for no progress, and replaced working connections for ever. And I deleted the one
fresh start that incoming bytes earn. Between slow hosts the answer takes seconds too, and 10 of 18 seeds of one script lost a peer, so it is back.
I then blamed it for an error after 15 s, and had only one long frame earn it. The cause was padded trials.

**Cost.** Two kinds of notice, at most three times a second for a connection whose acknowledgements are 0.2 s late.
