/* Once a replacement's join has returned, no rank completes a receive from the old incarnation.
 *
 * This is the case of a join that goes on without a rank once a lease has passed. It does so only
 * for a rank whose calls are refused: fence.pml has the rest of its rule.
 *
 * The reader holds a message from the old process. The witness acknowledges the replacement. A
 * relay passes on proofs and news whenever it likes, so it may be paused along with the reader.
 * A tick is 1 s. Between two ticks, any heartbeats may be sent and read in any order. The only
 * assumption: a reader that runs for a whole tick within reach of a rank that knows hears the news.
 * In a process that only runs in short bursts, half of a burst stands in for that tick.
 *
 * What the old process does, of which exactly one must be defined:
 *   OLD_DEAD    It dies before the replacement starts.
 *   OLD_TOLD    It runs, and the replacement's call reaches it.
 *   OLD_HIDDEN  It runs, stops, wakes and dies at any times, and may never hear the news.
 *
 * With OLD_HIDDEN one case is undecidable, and is allowed: see `undecidable`. These two show that
 * it happens:
 *   ALLOW_NOTHING        It is not allowed.
 *   ALLOW_WHILE_RUNNING  It is allowed only while the old process lives.
 *
 * Switches that remove a rule:
 *   SETTLE_AFTER_LAPSE   Proofs settle only after a lease has lapsed.
 *   NO_SETTLING          Any new proof renews the lease.
 *   NO_WAIT_IN_JOIN      Join returns at its first acknowledgement.
 *   WAIT_FROM_FIRST_ACK  Later acknowledgements do not restart join's wait.
 *   LEASE_SKIPS_PAUSES   The lease's clock stands still while the reader is paused.
 *   DATE_ON_ARRIVAL      A heartbeat is dated when it is read.
 *   PROOF_BEFORE_NEWS    A heartbeat may overtake the news.
 *   ACK_BEFORE_FENCE     The reader acknowledges before its control thread has the news.
 *   RELAY_FIRST_PROOFS   A replacement dates its first proofs from its start, and relays them.
 */
#include "check.pml"

#define LEASE 4
#define older(age) age = min(age + 1, LEASE)

#define OLD 0
#define WITNESS 1
#define RELAY 2
#define READER 3
#define SURVIVORS 14

hidden byte old_life_is_rejected, lease_comes_back;

byte knows;          /* The ranks that have the news of the replacement. */
byte acknowledged;
byte since_ack;
bool joined, old_is_dead;
bool fenced;         /* The reader's control thread has the news. */

byte age[3];         /* Of the reader's proofs. Ages stop at LEASE. */
byte settled_age;    /* Of the proof of the old process that it had one running tick ago. */
byte relay_age[2];
byte buffered_age;   /* Of a heartbeat from the old process that lies in the reader's socket. */
bool lapsed;

/* The one case that nothing can decide. After the last acknowledgement the old process ran without
 * the news, and the reader got a proof of that. The reader then ran for a tick in which it reached
 * nobody who knew. The case ends when that proof is LEASE old. This variable is the checker's. */
byte isolated_age = LEASE;
#define undecidable (isolated_age < LEASE)

#define all_proofs_fresh (age[OLD] < LEASE && age[WITNESS] < LEASE && age[RELAY] < LEASE)

#if defined(NO_SETTLING)
#define holds_lease (age[OLD] < LEASE)
#elif defined(SETTLE_AFTER_LAPSE)
#define holds_lease (age[OLD] < LEASE && !lapsed)
#else
#define holds_lease (settled_age < LEASE || all_proofs_fresh)
#endif

#if !defined(OLD_HIDDEN) || defined(ALLOW_NOTHING)
#define allowed false
#elif defined(ALLOW_WHILE_RUNNING)
#define allowed (undecidable && !old_is_dead)
#else
#define allowed undecidable
#endif

inline learn(rank) {
  knows = knows | only(rank);
#ifndef ACK_BEFORE_FENCE
  fenced = has(knows, READER)
#endif
}

inline pass_news(sender, rank) {
#ifndef PROOF_BEFORE_NEWS
  if :: has(knows, sender) -> learn(rank) :: else fi
#else
  skip
#endif
}

inline take_proof(subject, new_age) {
  age[subject] = min(age[subject], new_age);
  lapsed = lapsed && !all_proofs_fresh
}

inline acknowledge(rank) {
  learn(rank);
  acknowledged = acknowledged | only(rank);
  isolated_age = LEASE;
#ifndef WAIT_FROM_FIRST_ACK
  since_ack = 0
#endif
}

inline advance_clocks(reader_counts) {
  if
  :: reader_counts -> older(age[OLD]); older(age[WITNESS]); older(age[RELAY]); older(settled_age)
  :: else
  fi;
  older(relay_age[OLD]); older(relay_age[WITNESS]); older(buffered_age); older(isolated_age);
  if :: acknowledged -> older(since_ack) :: else fi;
#ifdef SETTLE_AFTER_LAPSE
  lapsed = lapsed || age[OLD] == LEASE
#endif
}

inline run_for_a_tick() {
  settled_age = age[OLD];
  lapsed = false;
  fenced = has(knows, READER);
  advance_clocks(true)
}

#define may_call(rank) (acknowledged && !joined && !has(acknowledged, rank))
#define old_runs (!old_is_dead && !has(knows, OLD))

#if defined(OLD_DEAD)
#define may_start old_is_dead
#else
#define may_start true
#endif

#if defined(OLD_TOLD)
#define may_return has(acknowledged, OLD)
#else
#define may_return acknowledged
#endif

#ifdef NO_WAIT_IN_JOIN
#define has_waited true
#else
#define has_waited (since_ack == LEASE || (acknowledged & SURVIVORS) == SURVIVORS)
#endif

active proctype job() {
  do
  /* The replacement's join. */
  :: d_step { may_start && !acknowledged -> acknowledge(WITNESS) }
  :: d_step { may_call(OLD) && !old_is_dead -> acknowledge(OLD) }
  :: d_step { may_call(RELAY) -> acknowledge(RELAY) }
  :: d_step { may_call(READER) -> acknowledge(READER) }
  :: d_step { may_return && has_waited -> joined = true }

  /* The old process. Once it has the news, its heartbeats bring that too, so they are left out. */
  :: old_is_dead = true
  :: d_step { old_runs -> relay_age[OLD] = 0 }
  :: d_step { old_runs -> buffered_age = 0 }
#ifdef DATE_ON_ARRIVAL
  :: d_step { buffered_age <= LEASE -> take_proof(OLD, 0) }
#else
  :: d_step { take_proof(OLD, buffered_age) }
#endif

  /* Other heartbeats. */
  :: d_step { pass_news(WITNESS, RELAY); relay_age[WITNESS] = 0 }
  :: d_step { pass_news(WITNESS, READER); take_proof(WITNESS, 0) }
  :: d_step {
       pass_news(RELAY, READER);
       take_proof(RELAY, 0);
       take_proof(OLD, relay_age[OLD]);
       take_proof(WITNESS, relay_age[WITNESS])
     }

  /* The relay is replaced too, by a process that has not heard the news. */
  :: d_step {
       knows = knows & ~only(RELAY);
#ifdef RELAY_FIRST_PROOFS
       relay_age[OLD] = 0; relay_age[WITNESS] = 0
#else
       relay_age[OLD] = LEASE; relay_age[WITNESS] = LEASE
#endif
     }

  /* A tick in which the reader is paused, reaches the witness, or reaches nobody who knows. */
#ifdef LEASE_SKIPS_PAUSES
  :: d_step { advance_clocks(false) }
#else
  :: d_step { advance_clocks(true) }
#endif
  :: d_step { pass_news(WITNESS, READER); run_for_a_tick() }
  :: d_step {
       isolated_age = (acknowledged && age[OLD] <= since_ack -> age[OLD] : isolated_age);
       run_for_a_tick()
     }

  /* However long the job was suspended, one heartbeat and one tick renew the lease. */
  :: d_step {
       old_runs && !acknowledged ->
       take_proof(OLD, 0);
       run_for_a_tick();
       check(lease_comes_back, holds_lease)
     }

  /* The reader completes the receive. */
  :: d_step { holds_lease && !fenced -> check(old_life_is_rejected, !joined || allowed) }
  od
}
