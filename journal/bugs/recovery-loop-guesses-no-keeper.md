# `run_in_views` did not wait for a late keeper if `peer_timeout` was under a second

**Found by** a model-made review of the recovery loop.

**How it showed.** With `peer_timeout` at 100 ms, the first view failed with `no_keeper` after 0.2 s, where the manual
promises a wait of `time_for_keeper`. The other way round, a job that names no keeper would have waited 90 s if its
refusal had been held up for a second.

**Cause.** The loop told "this job has no keeper at all" from "its keeper is down" by how soon the error came.

**Fix.** It asks whether the job names a keeper or a job folder.

**Tests.** `TheFirstView.WaitsForALateKeeperHoweverShortThePeerTimeout` fails without the fix.
