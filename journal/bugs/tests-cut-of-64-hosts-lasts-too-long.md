# A test's cut of 20 s lasted for 47

**Found by** the heavy script `checkpoints/main_job_under_the_launcher`, which failed in four runs of four on two to four cores.

**How it showed.** After the cut, most far agents had ended their ranks, since their supervisor "does not answer".

**Cause.** The script laid the cut with one `nft` for each of 64 hosts, beside 64 busy ranks. That took 27 s, and only then
did its 20 s begin. So some hosts were out for 47 s, and an agent gives its launcher 34. A first guess, that agents
call again too rarely, was wrong: they call every 2 s.

**Fix.** One transaction on the bridge now lays the whole cut, and one lifts it. The script then held on two cores: no
checkpoint was lost, and the digest was right.

**Left.** One of the earlier runs lost a checkpoint in memory. Its logs are gone. Agents that end both holders of a part would explain it,
but that is an inference.
