# With the stated descriptor limit no view began, and nothing said why

**Found** by a model-made test of the limits. 64 hosts had a hard `ulimit -n` of twice the number of ranks. All ranks joined, and then
said that the keeper did not answer.

**Cause.** The keeper's lines took up to half of the limit, and two loops of handshakes a quarter each. None knew of the agents, which
took the other half. The agents' lifelines have since doubled their share.

**Fix.** The supervisor sets aside what its agents cannot do without, and the others share the rest. A rank with no line calls for each
request. A job that leaves under 16 to share is refused at its start with the number, and so is a host that is added beyond the limit.
A successor refuses nothing, since nobody else could run the job.

**Cost.** Twice the number of ranks is no longer enough with one rank on each host. It never was.

**Test.** `tests/faults/launcher/stated_descriptor_limit_starves_the_keeper.sh` runs the job again with just the number that it was told.
`tests/faults/pool/add_beyond_the_descriptor_limit.sh` adds hosts.
