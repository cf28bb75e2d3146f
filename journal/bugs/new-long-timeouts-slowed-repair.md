# A long timeout slowed repair, and broke its peers' promises

**Found by** model-made tests in which ranks had different timeouts.

**How it showed.** A receiver with a timeout of 10 minutes left its sender waiting for minutes behind one dead connection. A
sender with 60 s was lost by its receivers on a busy link, with no fault at all.

**Cause.** The loops' tick was a sixtieth of the timeout. So acknowledgements, second connections and turns among receivers
slowed down with it, while the peer went on counting by its own.

**Fix.** Loops tick every 0.1 s at least, and all repair keeps that pace. Only verdicts stretch. A stall that only the patient
end can see is reported to the other from 7.5 s on, and that end applies its own timeout to how long the reports have come.

Judging a pair by the shorter of its two timeouts was the other option. It would lose a rank that is stopped in a debugger.

**Tests.** `LongTimeouts.*` in the simulator, whose schedules of flows also mix timeouts.

**Cost.** An idle rank with a long timeout wakes as often as one with the default.
