# `HeavyWakeUps` did not end in 560 s

**Found.** By the heavy tests before each release.

**Cause.** It is a million round trips in a row, so it takes as long as the host's wake-ups do. Ten
thousand took 1.7 s on one core, 2.3 s on two and 3.4 s on three. A bare pipe's round trip went from
5.6 to 14.5 us between one core and three. The million took 171 s on one core, which is the same
rate, so nothing builds up. No wake-up was lost, since no timer would have covered for one.
It failed again on four crowded cores, at the limit of 560 s for the whole test. In three samples a minute
apart both ranks had advanced, and had waited for a core nearly all the time.

**Fix.** None in the library. The limit for the whole test measured the host. Now each 10,000 round
trips get 280 s, and each stroke still gets 60 s, which is what catches a lost wake-up.

**Test.** The same million round trips.

**Cost.** None.
