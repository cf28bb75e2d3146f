# Where the time goes

## The question

The user asks for one table of the main job at full size, before anything is sped up: how far it is from the
limit, when half, 90% and all of the machines finish each phase, what they do until then, and why the last are last.

One host cannot give it. Its 512 ranks would share 32 cores, so every rank would seem to wait for every other.
The largest cluster to be had has 2,048 cores, so the user's 512 machines get 4 cores each in place of 32. The
scripts are rehearsed on 8 of them, which also gives a small job to compare with. Two patterns that are hard
at this size run afterwards: `all-pairs`, in which every pair talks, and `cg`, whose sums wait for every rank.

So the second try takes 500 machines of 2 cores. It runs the code from before this round's speed work and today's, and then
today's under one agent on each host, with checkpoints and a killed rank: no more than 64 hosts have run agents so far.
