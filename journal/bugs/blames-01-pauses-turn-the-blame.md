# Short pauses around a cut let the smaller side go on

**Found** by a model-made test of the keeper's verdicts ([finds 1 and 4](../finds/blames.md)). A
confirmed checkpoint in memory was lost. Release 0.4 has both forms.

**Cause.** A pause before a cut brings the other side's verdicts on the paused rank forward, and a
pause after it puts that rank's own verdicts off. The keeper counted gaps 1.5 s after the first
report, as soon as it heard every rank, and so counted only some of them.

**Fix.** The keeper remembers each rank's last silence. If that ended at most 8.7 s before a report
about the rank, it blames no running rank until the report has stood for the silence's length and
1.5 s. The length counts up to `peer_timeout`.

**Not taken.** Waiting while the counts tie misses two hosts against three. Waiting while only one
end reports a gap would add 5 s to a cut in one direction with no pause at all. Neither was built.

**Test.** `Blame.*`, `blames/pause_before_a_cut_turns_the_blame`, `blames/two_pauses_turn_the_blame`.
Each script failed 3 of 3 before, and held 20 of 20 after. Three more runs of the first failed
because the shell that had started them ended, and the stopped rank died of SIGHUP. A stopped `sleep`
died in the same way.

**Cost.** A partition just after a pause takes longer to settle, by the length of the silence. With
no late report, or with hosts that stay silent, the times are as before.

**Limit.** The keeper sees only a pause that makes a report over 0.5 s late. Above 200 ranks the idle
reports are over 1 s apart, so at 512 ranks a pause of up to 3 s may go unseen, and still turn the
blame. That follows from the code, and has not been run.
