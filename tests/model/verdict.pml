/* The verdict: who is lost, who is not, and how soon.
 *
 * Four ranks have health connections in a ring. Ranks 0 and 2 await each other, and 1 and 3 relay.
 * A tick is one heartbeat period, 0.4 s. dating.pml shows that proofs are true, so here a heartbeat
 * is just a row of ages. The network is as slow as the design allows: a proof moves one hop a tick,
 * a cut connection stays down until a dial replaces it.
 *
 * Scenarios, of which exactly one must be defined:
 *   HICCUP       Any ranks pause, or any links are cut, for up to 5.2 s. Nobody is lost.
 *   SILENT       Relays stop for good, at any times. Nobody is lost.
 *   BOTH         A hiccup of up to 4.8 s while relays stop. Nobody is lost.
 *   SUSPENSION   All ranks pause for any time, with up to 5.2 s of skew. Nobody is lost.
 *   FAILURE      Rank 2 stops or is partitioned from rank 0 for good, and others pause. It is lost
 *                in 8 s.
 *   OUTAGE       A pause or cut of any length. If one end loses the other, both do within 10 s.
 * With HALVES as well, the only fault is a cut between ranks {0, 3} and {1, 2}.
 *
 * Switches that remove a rule:
 *   NO_RING_DIALS, NO_NOTICE
 *   HANDSHAKE_ONLY       A dial to a suspect proves that rank, and does nothing else.
 *   COUNT_OWN_PAUSES     The verdict's clock runs while this rank is paused.
 *   RELAY_FIRST_PROOFS   A replacement dates its first proofs from its start, and relays them.
 *   NOTICE_DROPPED       A notice is given up if its addressee is suspected.
 */
#include "check.pml"

#define RANKS 4
#define EVERYONE 15
#define NOBODY 255

#define SUSPECT_AGE 6     /* 2.4 s */
#define LOST_AGE 19       /* 7.6 s */
#define LOSS_BOUND 20     /* 8.0 s */
#define MUTUAL_BOUND 25   /* 10.0 s */
#ifdef BOTH
#define LONGEST_HICCUP 12 /* 4.8 s */
#else
#define LONGEST_HICCUP 13 /* 5.2 s */
#endif

#define at(rank, other) ((rank) * RANKS + (other))
#define peer_of(rank) (2 - (rank))
#define end_of(rank) ends[(rank) / 2]

/* Ages stop where nothing more depends on them. Nobody awaits a relay. */
#define oldest(subject) ((subject) % 2 == 0 -> LOST_AGE : SUSPECT_AGE)

/* Sets of links are bit masks, in the order 01, 02, 03, 12, 13, 23. */
#define link(a, b) ((a) * (b) == 0 -> (a) + (b) - 1 : (a) + (b))
#define RING 45
#define BETWEEN_HALVES 51

/* Routes are kept only where a notice can matter, which saves states. */
#ifdef OUTAGE
#define NOTICES true
#else
#define NOTICES false
#endif

#define runs(rank) (!has(paused | stopped, rank))
#define reaches(a, b) (runs(a) && runs(b) && !has(cut, link(a, b)))
#define suspects(rank, other) (running_age[at(rank, other)] >= SUSPECT_AGE)

typedef End {
  bool waits, lost, notice_due;
  byte process_age;            /* Counted from the start of the wait at the earliest. */
  byte delay                   /* The checker's: ticks run since the fault and the wait began. */
}

hidden byte healthy_peer_is_kept, loss_is_in_time, loss_is_mutual;
hidden byte r, x, k, hop, sent[RANKS * RANKS];

mtype = { before, during, suspended, resuming, after };
mtype stage = before;
byte paused, stopped, cut;
byte fault_ticks;
bool crowded;  /* So many awaited peers are suspected that ours is never dialled. */

byte connected = RING;
byte age[RANKS * RANKS];          /* Of each rank's proof of each other, pauses included. */
byte running_age[RANKS * RANKS];  /* The same without the rank's own pauses. */
byte next_hop[RANKS * RANKS];     /* Who gave that proof. */
End ends[2];

/* The detector. */

inline take_proof(reader, subject, new_age, giver) {
  if
  :: reader != subject && new_age < age[at(reader, subject)] ->
     age[at(reader, subject)] = new_age;
     running_age[at(reader, subject)] = min(running_age[at(reader, subject)], new_age);
     next_hop[at(reader, subject)] = (NOTICES && subject % 2 == 0 -> giver : 0)
  :: else
  fi
}

inline read_heartbeat(reader, sender) {
  for (k : 0 .. RANKS - 1) { take_proof(reader, k, sent[at(sender, k)], sender) }
}

inline deliver_notice(sender, addressee) {
  if
  :: sender % 2 == 0 && addressee == peer_of(sender) && end_of(sender).notice_due ->
     end_of(sender).notice_due = false;
     end_of(addressee).lost = true
  :: else
  fi
}

inline dial(caller, callee, stays_open) {
  if
  :: reaches(caller, callee) ->
#ifdef HANDSHAKE_ONLY
     take_proof(caller, callee, 1, NOBODY)
#else
     connected = connected | (stays_open << link(caller, callee));
     read_heartbeat(caller, callee);
     read_heartbeat(callee, caller);
     deliver_notice(caller, callee);
     deliver_notice(callee, caller)
#endif
  :: else
  fi
}

inline advance_clocks() {
  for (k : 0 .. RANKS * RANKS - 1) {
    sent[k] = min(age[k] + 1, oldest(k));
    if
    :: k / RANKS != k % RANKS && !has(stopped, k / RANKS) ->
       age[k] = sent[k];
       running_age[k] = min(running_age[k] + runs(k / RANKS), oldest(k))
    :: else -> age[k] = 0; running_age[k] = 0; next_hop[k] = 0
    fi
  }
}

inline read_heartbeats() {
  for (x : 0 .. RANKS - 1) {
    if
    :: x != r && has(connected, link(r, x)) && reaches(r, x) -> read_heartbeat(r, x)
    :: else
    fi
  }
}

inline dial_suspects() {
#ifndef NO_RING_DIALS
  x = (r + 1) % RANKS;
  do
  :: x != r && suspects(r, x) -> dial(r, x, 1); x = (suspects(r, x) -> (x + 1) % RANKS : r)
  :: else -> break
  od;
#endif
  if
  :: r % 2 == 0 && !crowded && end_of(r).waits && !end_of(r).lost && suspects(r, peer_of(r)) ->
     x = peer_of(r);
     dial(r, x, 0)
  :: else
  fi
}

inline judge(end) {
  if
#ifdef COUNT_OWN_PAUSES
  :: end.waits && !end.lost ->
     end.process_age = min(end.process_age + 1, age[at(r, peer_of(r))]);
#else
  :: end.waits && !end.lost && runs(r) ->
     end.process_age = min(end.process_age + 1, running_age[at(r, peer_of(r))]);
#endif
     end.lost = end.process_age >= LOST_AGE;
#ifndef NO_NOTICE
     end.notice_due = NOTICES && end.lost
#endif
  :: else
  fi
}

inline route_notice(end) {
  if
  :: end.notice_due && runs(r) && !suspects(r, peer_of(r)) ->
     x = r;
     for (k : 1 .. RANKS - 1) {
       hop = next_hop[at(x, peer_of(r))];
       x = (x != peer_of(r) && hop != NOBODY && has(connected, link(x, hop)) && reaches(x, hop)
            -> hop : x)
     }
     deliver_notice(r, x)
#ifdef NOTICE_DROPPED
  :: end.notice_due && suspects(r, peer_of(r)) -> end.notice_due = false
#endif
  :: else
  fi
}

/* The contract. */

inline check_contract(end) {
#if defined(FAILURE) || defined(OUTAGE)
  end.delay = (end.lost -> 0
               : min(end.delay + (stage != before && end.waits && runs(r)), MUTUAL_BOUND));
#endif
#if defined(FAILURE)
  check(loss_is_in_time, end.delay < LOSS_BOUND)
#elif defined(OUTAGE)
  check(loss_is_mutual, !end_of(peer_of(r)).lost || end.delay < MUTUAL_BOUND)
#else
  check(healthy_peer_is_kept, !end.lost)
#endif
}

inline tick() {
  connected = connected & ~cut;
  advance_clocks();
  for (r : 0 .. RANKS - 1) { read_heartbeats() }
  for (r : 0 .. RANKS - 1) { if :: runs(r) -> dial_suspects() :: else fi }
  for (r : 0 .. 2) {
    if
    :: r != 1 -> judge(end_of(r)); route_notice(end_of(r)); check_contract(end_of(r))
    :: else
    fi
  }
  skip
}

/* The faults. */

inline pause_or_cut() {
  if
#ifdef HALVES
  :: cut = BETWEEN_HALVES
#else
  :: select(paused : 1 .. 15)
  :: select(cut : 1 .. 63)
#endif
  fi;
  stage = during
}

inline heal() { paused = 0; cut = 0; fault_ticks = 0; stage = after }

inline maybe_stop_relays() {
  if :: stopped = stopped | only(1) :: skip fi;
  if :: stopped = stopped | only(3) :: skip fi
}

inline choose_faults() {
#if defined(SILENT) || defined(BOTH)
  maybe_stop_relays();
#endif
  if
  :: fault_ticks < LONGEST_HICCUP || stage == suspended
#if defined(HICCUP) || defined(BOTH) || defined(OUTAGE)
  :: stage == before -> pause_or_cut()
  :: stage == during -> heal()
#elif defined(SUSPENSION)
  :: stage == before -> select(paused : 1 .. 15); stage = during
  :: stage == during -> paused = EVERYONE; stage = suspended
  :: stage == suspended && fault_ticks < LONGEST_HICCUP ->
     select(paused : 1 .. 14);
     stage = resuming
  :: stage == suspended || stage == resuming -> heal()
#elif defined(FAILURE)
  :: stage == before -> stopped = only(2); stage = during
  :: stage == before ->
     select(cut : 0 .. 63);
     /* The four ways to put the relays on the side of rank 0 or of rank 2. */
     if :: cut = cut | 7 :: cut = cut | 30 :: cut = cut | 42 :: cut = cut | BETWEEN_HALVES fi;
     stage = during
  :: stage == during -> if :: paused = only(0) :: paused = only(1) fi; stage = suspended
  :: stage == suspended -> paused = 0; stage = after
#endif
#ifdef RELAY_FIRST_PROOFS
  :: stage == during -> age[at(1, 2)] = 0; stage = after
#endif
  fi;
#if defined(HICCUP) || defined(BOTH) || defined(SUSPENSION)
  fault_ticks = fault_ticks + (paused + cut != 0 && paused != EVERYONE)
#endif
}

active proctype job() {
  if :: crowded = true :: skip fi;
#if defined(SUSPENSION) || defined(BOTH)
  ends[0].waits = true;
#endif
#ifdef OUTAGE
  /* Elsewhere one end is enough, since the ring is symmetric. */
  ends[1].waits = true;
#endif
end:
  do
  :: atomic {
#ifdef FAILURE
       !ends[0].lost;
#else
       !(ends[0].lost && ends[1].lost);
#endif
       if :: ends[0].waits = true :: skip fi;
       choose_faults();
       d_step { tick() }
     }
  od
}
