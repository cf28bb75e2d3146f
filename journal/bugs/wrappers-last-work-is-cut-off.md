# A wrapper's last work was killed or ignored, with status 0

**Found** by model-made tests of suspected wrong answers and of agents. One form was a known issue.

**How it showed.** A `--remote-start` script fetched each host's results after ssh had ended.

- If that took over 4 s, it was killed, and the job gave 0. No fault was needed.
- In a tree of agents, or after its connection had died, its failure gave 0.
- In a detached job it did fail the job, but `attach` and the copies of the folder had said 0 by then.

**Cause.** The script kept the link's pipe open after its agent had gone, and that silence was taken for a lost host. Nobody reported
on a command that another agent ran. The copies got the status before the wrappers had been heard.

**Fix.** Status 0 needs, for each host on which a rank has finished, a run of the wrapper that outlasted the job and gave 0. See [the
status](../the-status.md) for the options.

**Test.** `RemoteEnd.LeavesTheCommandTimeForWorkOfItsOwnAndHeedsItsCode`, which slept 3 s and now sleeps 6,
`.HeedsACommandThatAnotherAgentRuns`, `.RunsACommandAgainThatWasCutOff`, `.FailsIfTheCommandLosesAConnectionOfItsOwnWork`,
`launcher/attach_gives_0_before_a_wrapper_fails` and `launcher/takeover_skips_the_wrappers_last_work`.

**Cost.** With a wrapper, only the supervisor's host has a status of 0. A wrapper whose connection hangs delays the end by 10 s.
