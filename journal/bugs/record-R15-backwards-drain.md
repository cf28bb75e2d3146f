# A full budget that was taken newest first seemed to take minutes

**Found.** By the scenario `a_full_budget_drains_backwards`.

**Cause.** Neither the order nor the depth. The scenario takes 120,001 messages, and 49 GiB, one at
a time. On eight ranks and three cores, a tile from any source took 372 us with 3,500 waiting and
364 with 50,000. Oldest first it took 449. A record of 8 KiB took 69 us if the budget held it. One
that had been refused costs a round trip more: 144 us with 70,000 waiting, and 150 with 700,000. In
a profile of the scenario, half of the time went to the kernel's wake-ups, and no function of the
matcher reached 0.5%. Its other two forms receive from seven senders at once.

**Fix.** None in the library. A program that keeps several receives posted does not pay for each
round trip.

**Test.** The scenario, unchanged, held on three cores and drained in 46 s. It was not run on
crowded ones.

**Wrong guesses.** That matching walks the waiting messages.

**Cost.** None.
