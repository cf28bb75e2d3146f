# A first host that rebooted before its network founded a second job, which ended the first

**Found** by model-made tests of the agents. They were started by hand, with recovery. In one, the first host was back before the
others had elected, and its network came 2 s after its agent. All three healthy agents ended their ranks. In another, the job had
grown beyond its hosts file, and the second job took the checkpoint folder and gave 0.

**Cause.** The first host's agent took silence for proof that there was no job. The real job's agents still called its address, and
obeyed the new supervisor's refusal.

**Fix.** A job is founded only on the word of its hosts: see [founding-a-job.md](../founding-a-job.md). An agent that has voters
takes another launch's refusal only as a sign that its own supervisor has gone. The founder's later search for an elder is deleted.

**Cost.** A job started by hand waits for most of its spares too, and with `--max-ranks` it must list two hosts.

**Tests.** `launcher/stranger_at_the_supervisors_address`, `launcher/first_host_boots_before_its_network` and
`pool/lone_first_host_founds_a_second_job`. All three fail on 0.6.
