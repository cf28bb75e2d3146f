# The main job on 512 machines

## The question

Does the user's job finish on 512 machines whose network has faults of its own? 0238eb5 did not: it lost
healthy peers after 9 and 15 s, and with a long timeout it stalled for a reason that nobody found.

One host cannot answer that. Its links fail only in the ways that we thought of, and 512 ranks on 32 cores run
too slowly to show what a full-speed job does to the failure detector. Fewer machines cannot either, since that
network has shown its silent links only above 256. So the test takes 512 machines of 2 cores, three spares and one
for the keeper, after a rehearsal of the scripts on 12.

1. Do 40 million tasks with default settings give the digest `af016f9ad7486d9d`, three times in three?
2. Do they with a killed rank, a paused one and a machine that is cut off for good?
3. How much slower is that than 8 of the same machines? All 64 groups of 8 run at once, which also tests
   the [old guess](scale.md) that the slowest hub sets the pace.
4. How does UCX do, connecting only the pairs that the graph uses?

Only 500 machines could be had. So 480 hold one rank each, and 16 of 4 cores hold two.
