# A host's processes enter a large job one at a time

**Found by** a model-made test of 4,096 ranks on separate machines, and traced on one host with 512.

**How it showed.** SIGTERM took 26 s to free a host of 32 ranks, the job then stood still for 33 s, and for 50 s after the loss of the keeper's host.

**Cause.** Each successor offers two entries, one when it is up and one to take its rank. All 32 offered the same index, so one won and the rest read and tried again.
Each entry is news, which every rank answers with two reports, and the next try waited behind those. So a host cost 64 rounds of the whole job.

**Fix.** The keeper takes such an offer although entries about other ranks have overtaken it, since its writer's decision depends on none. A replacement that ends a holder
has counted a majority, and still passes only commits. Ranks of a large job also give fewer signs of life while they wait, where 4,096 sent 16,000 a second.

**Test.** `Keepers.LetAHostsProcessesInWithoutARace`. [The journal](../changes-of-a-large-job.md#the-phases-of-a-change) has the times.

**Cost.** None was seen.
