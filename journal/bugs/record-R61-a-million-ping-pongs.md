# `HeavyWakeUps` did not end in 560 s

**Found.** By the heavy tests before each release.

**Cause.** It is a million round trips in a row, so it takes as long as the host's wake-ups do. Ten
thousand took 1.7 s on one core, 2.3 s on two and 3.4 s on three. A bare pipe's round trip went from
5.6 to 14.5 us between one core and three. The million took 171 s on one core, which is the same
rate, so nothing builds up. No wake-up was lost, since no timer would have covered for one.

**Fix.** None in the library. Run it under `taskset` on one or two cores. The failure on 26 cores
was not run again.

**Test.** It is unchanged.

**Cost.** None.
