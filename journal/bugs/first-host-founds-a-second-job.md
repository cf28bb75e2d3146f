# A first host that had rebooted founded a second job

**Found** by a model-made trial. Agents were started by hand, the hosts file had one host, and the job had grown onto three more. The
first host rebooted, and its new agent began the job again. The second job took the checkpoint folder, and the real one failed.

**Cause.** That agent asks only the hosts in the file whether the job exists, and there were no others.

**Fix.** The agent beside the supervisor calls the first host twice a second, and orphans call it anyway. With `--max-ranks`, the
first agent listens for 5 s before it founds a job, and if it is called it enters the old one. An agent that the file lacks now
looks for the supervisor for 10 s, since the two may be started together.

**Cost.** Such a job starts 5 s later. A first host that nobody can reach in that time still founds a job.

**Not chosen.** A mark on the host's disk would allow a refusal with no wait, but a cloud's host may return with a new disk. And once
a job had died with all its hosts, someone would have to remove the mark.

**Test.** `pool/lone_first_host_founds_a_second_job` was an expected failure. It now also wants work on that host again.

**What no fix can reach.** A mark beside the secret was added later. Suppose that all listed hosts come back without it, and reach none of the
job's present hosts. They then have the same files and hear the same answers as on the job's first day, when they must found it. Only the checkpoint
folder differs, and it looks like that of a job which has died, from which they must resume. To wait there for a sign of a running job would need a
lease, and a paused job would still lose it. Of the two jobs, only one goes on saving. `pool/hosts_with_new_disks_found_a_second_job` shows it.
