# A detached job gave 0 with lines of its output missing

**Found.** By model-made tests on five to seven hosts with a real sshd and a disk each. There were
three ways.

- The supervisor's disk was full. It confirmed the lines to the agents and dropped them, and the next
  supervisor did not know. With no takeover, the job ran to its end and gave 1 with no word.
- A deputy's disk had been full, and it then took over.
- With no full disk, in 1 of 60 runs of random faults: the first host was paused, so that it was no
  longer a deputy, and later took over. Its copy lacked a whole term's file, which three others had.

**Cause.** A failed write was known only to the process that made it. And copies went only from the
supervisor to the deputies, so one that started behind stayed behind, and `attach` believed it.

**Fix.** A supervisor confirms nothing once a write has failed, and hands over. The agents still
have those lines. After three such hosts, or with no heir, it enters in the ledger that the job will
fail, and only then drops output. A supervisor also asks each deputy what it has, and fetches what
its own host lacks. A deputy that has failed is tried again every ten pulses.

**Test.** `faults launcher/full_disk_loses_no_output`.

**Wrong guesses.** Putting deputies that are behind last in line would do only for the second way,
and the order is a preference, which any slow answer upsets.

**Cost.** With one full disk for all, the job makes three handovers in vain.
