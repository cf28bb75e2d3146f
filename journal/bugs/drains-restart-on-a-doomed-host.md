# A rank was restarted on a host with SIGTERM, and a job's only rank had no last save

**Found** by model-made tests, in jobs with both levels.

| Case | Cause |
|---|---|
| With only `--restart`, a host had SIGTERM and still took logins, as after a cloud's notice. Its rank came back there at once, saves stopped waiting for the folder, and the power-off ended the job | A login was taken as proof of a reboot |
| If that host never returned, the steps since the last periodic save were lost | The job failed as after a crash, with no notice to the program |
| The only rank of a job got the signal at once | A notice could name half of the holders at most |

**Fix.** An agent with SIGTERM names its boot. For 3 minutes, an agent that the supervisor starts in that boot exits as ssh does
for a host that is down, so the wait for a reboot needed no second path. When a rank that has left as planned cannot come back,
the job closes: it saves to the folder and then fails. The plan's step `last` lets the only holder of a closing job leave. No
other step does, since a loss may leave a drain's rank alone, with the only copy.

**Not chosen.** Closing at once under `--restart` would end a job at each orderly reboot. Running on the doomed host while saves
wait for the folder would still lose the steps since the last save.

**Cost.** SIGTERM to an agent whose host stays up no longer gives a quick restart there. `landfall add` allows one. A job of one
rank now saves and fails at an orderly reboot, as a larger one does when most of its hosts reboot.

**Tests.** `pool/restart_returns_to_a_doomed_host`, `pool/last_rank_gets_no_notice`, `pool/notices_leave_one_rank_at_work` and
`pool/detached_job_saves_for_a_missing_host`. `pool/notice_spends_all_restarts` asked for the restart in the same boot. It now
forbids that, and then asks the same of a new boot.
