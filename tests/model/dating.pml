/* Dating by echo never makes a proof newer than the truth.
 *
 * Rank 0 runs and then stops. Rank 1 hears from it, and ranks 1 and 2 relay to each other in a
 * loop. Any time may pass between any two steps, which covers every delay, buffer and pause.
 * The ranks' clocks differ by a constant.
 *
 * Switches that remove a rule:
 *   DATE_ON_ARRIVAL      A heartbeat is dated when it is read.
 *   AGES_ROUND_DOWN      An age loses its remainder on the wire.
 *   AGES_SKIP_PAUSES     A relay's ages stand still while it is paused.
 *   HOLD_READ_LATER      The hold and the age come from two readings of the clock.
 *   RELAY_FIRST_PROOFS   A replacement dates its first proofs from its start, and relays them.
 */
#include "check.pml"

#define HORIZON 5
#define WIRE_UNIT 2
#define clock(rank) (now + 10 * (rank))

#ifdef AGES_ROUND_DOWN
#define on_wire(age) ((age) / WIRE_UNIT * WIRE_UNIT)
#else
#define on_wire(age) (((age) + WIRE_UNIT - 1) / WIRE_UNIT * WIRE_UNIT)
#endif

hidden byte proof_is_true, no_proof_is_relayed;

byte now;
byte last_ran;  /* The truth: when rank 0 last sent a heartbeat. */
byte proof[3];  /* Each rank's newest proof of rank 0, on its own clock. */

/* One direction of a connection: `reader` gets heartbeats from `relay`. */
proctype heartbeats(byte reader; byte relay) {
  byte echo, read_at, hold, age, date;
end:
  do
  :: echo = clock(reader);     /* The reader sends a timestamp, */
     read_at = clock(relay);   /* the relay reads it, */
     d_step {                  /* sends a heartbeat, */
       if
       :: relay == 0 -> last_ran = now; age = 0
       :: else -> age = on_wire(clock(relay) - proof[relay])
       fi;
       hold = clock(relay) - read_at
     }
#ifdef HOLD_READ_LATER
     hold = clock(relay) - read_at;
#endif
     d_step {                  /* and the reader reads that. */
#ifdef DATE_ON_ARRIVAL
       date = clock(reader);
#else
       date = echo + hold;
#endif
       proof[reader] = max(proof[reader], date - age);
       check(proof_is_true, clock(reader) - proof[reader] >= now - last_ran);
#ifdef SHOW_RELAYING
       check(no_proof_is_relayed, proof[2] < clock(2));
#endif
       echo = 0; read_at = 0; hold = 0; age = 0; date = 0
     }
  od
}

init {
  atomic {
    proof[1] = clock(1);
    proof[2] = clock(2);
    now = 1;
    run heartbeats(1, 0);
    run heartbeats(2, 1);
    run heartbeats(1, 2)
  }
end:
  do
  :: d_step { now < HORIZON -> now++ }
#ifdef AGES_SKIP_PAUSES
  :: d_step { now < HORIZON -> now++; proof[1]++ }
#endif
#ifdef RELAY_FIRST_PROOFS
  :: proof[2] = clock(2)
#endif
  od
}
