# Two short cuts, 1.2 s apart, lose the sender of a tile

**How it showed.** `landfall chaos --seed 3 --ranks 4`, under a light load, in a model-made trial. Its checker had excused any loss
by a rank that was cut off from half of the job. It now excuses only one whose cause is that the rank hears no majority.

**Cause.** Not found yet. A tile whose stream stalled in a cut of 4.2 s does not move in the 1.2 s before the next cut,
so its clock runs through both. It showed only where the two had moved a tile before. Release 0.5 does the same, in
three runs of eight.

**Where to look.** A suspect gets no rival dial. A dial that has spanned the cut also makes `Puller::add_stream` slow to call the old
stream overtaken. Neither was tried.

**Test.** `record/two_cuts_a_second_apart_lose_a_tile`, a known issue. It failed in nine runs of twelve.
