/* Whichever agents of a lasting job become its supervisor, all settled records of its ledger lie on
 * one line. See tools/launch/takeover/election.hpp.
 *
 * Any message may be late or lost, and any agent may stop acting for a while or for good. That
 * covers pauses, cuts and deaths. A host that reboots is a new agent, so one that is no voter at
 * first. Each record may name any set of voters, all of one weight. The poll before a claim only
 * spares terms, and so does the order of candidates, so here any agent may claim at any time. One
 * that leaves is dropped by a record like any other, and then stops acting.
 *
 * Switches that remove a rule:
 *   NO_EARLIER      Only the newest voters count.
 *   TAKER_WINS_TIES Half elect a supervisor.
 *   ANY_LEDGER      An agent votes for a candidate with an older ledger than its own.
 *   NO_OPENING      A new supervisor's first record may change the voters.
 *   OLD_TERMS       An agent takes records from a supervisor of an earlier term than its own.
 *   SHOW_TAKEOVER   No rule: it shows that a second supervisor settles a change of voters.
 */
#include "check.pml"

#define AGENTS 3
#ifndef TERMS
#define TERMS 2
#endif
#ifndef RECORDS
#define RECORDS 3
#endif
#ifndef FOUNDERS
#define FOUNDERS 7
#endif

hidden byte one_history, nobody_takes_over;

/* Record 0 is settled from the start, in term 1. `line` has a record and all before it. */
byte records = 1, term_of[RECORDS + 1], line[RECORDS + 1], voters[RECORDS + 1], earlier[RECORDS + 1];
byte settled;
/* Of the agents. `claim` is the term for which one gathers `votes`. */
byte term[AGENTS], copy[AGENTS], claim[AGENTS], votes[AGENTS];
/* Of each term's supervisor. */
bool sits[TERMS + 1], is_settled[TERMS + 1];
byte tip[TERMS + 1], have_it[TERMS + 1];

#define count(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define lead(set, among) (count((set) & (among)) - count(~(set) & (among)))
#ifdef NO_EARLIER
#define least_lead(set, r) lead(set, voters[r])
#else
#define least_lead(set, r) min(lead(set, voters[r]), lead(set, earlier[r]))
#endif
/* Records of one term are numbered in their order. */
#define is_newer(r, s) (term_of[r] > term_of[s] || term_of[r] == term_of[s] && r > s)

#ifdef TAKER_WINS_TIES
#define LEAD_TO_WIN 0
#else
#define LEAD_TO_WIN 1
#endif
#ifdef ANY_LEDGER
#define may_have_vote(candidate, voter) true
#else
#define may_have_vote(candidate, voter) !is_newer(copy[voter], copy[candidate])
#endif
#ifdef OLD_TERMS
#define follows(agent, t) true
#else
#define follows(agent, t) (term[agent] <= t)
#endif

inline add(t, after, new_voters, new_earlier) {
  term_of[records] = t;
  line[records] = line[after] | only(records);
  voters[records] = new_voters;
  earlier[records] = new_earlier;
  tip[t] = records;
  records++;
  have_it[t] = 0;
  is_settled[t] = false
}

inline move_on(agent, t) {
  if
  :: t > term[agent] -> term[agent] = t; claim[agent] = 0; votes[agent] = 0
  :: else
  fi
}

inline pick(value, least, most) {
  value = least;
  do
  :: value < most -> value++
  :: break
  od
}

active proctype job() {
  byte a, b, t, set;
  d_step {
    term_of[0] = 1; line[0] = 1; voters[0] = FOUNDERS; earlier[0] = FOUNDERS;
    term[0] = 1; term[1] = 1; term[2] = 1;
    sits[1] = true; is_settled[1] = true
  }
end:
  do
  :: atomic {
    if
    :: pick(a, 0, AGENTS - 1); pick(t, 2, TERMS);
       if
       :: t > term[a] -> term[a] = t; claim[a] = t; votes[a] = only(a)
       :: else
       fi
    :: pick(a, 0, AGENTS - 1); pick(b, 0, AGENTS - 1);
       if
       :: claim[a] > term[b] && may_have_vote(a, b) ->
          move_on(b, claim[a]); votes[a] = votes[a] | only(b)
       :: claim[b] == 0 && is_newer(copy[a], copy[b]) ->  /* It fetches a peer's. */
          copy[b] = copy[a]; move_on(b, term_of[copy[b]])
       :: else
       fi
    :: pick(a, 0, AGENTS - 1);
       if
       :: claim[a] > 0 && least_lead(votes[a], copy[a]) >= LEAD_TO_WIN && records <= RECORDS ->
          t = claim[a]; claim[a] = 0; votes[a] = 0;
          check(one_history, !sits[t]);
          sits[t] = true;
#ifdef NO_OPENING
          pick(set, 1, 7); add(t, copy[a], set, voters[copy[a]])
#else
          add(t, copy[a], voters[copy[a]], earlier[copy[a]])
#endif
       :: else
       fi
    :: pick(t, 1, TERMS); pick(a, 0, AGENTS - 1);
       if
       :: sits[t] && follows(a, t) ->
          move_on(a, t);
          claim[a] = 0; votes[a] = 0; copy[a] = tip[t];
          if
          :: !is_settled[t] -> have_it[t] = have_it[t] | only(a)
          :: else
          fi
       :: else
       fi
    :: pick(t, 1, TERMS);
       if
       :: sits[t] && !is_settled[t] && least_lead(have_it[t], tip[t]) >= 0 ->
          check(one_history, has(line[tip[t]], settled) || has(line[settled], tip[t]));
#ifdef SHOW_TAKEOVER
          check(nobody_takes_over, t == 1 || voters[tip[t]] == FOUNDERS);
#endif
          is_settled[t] = true; have_it[t] = 0;
          settled = (has(line[tip[t]], settled) -> tip[t] : settled)
       :: sits[t] && is_settled[t] && records <= RECORDS ->
          pick(set, 1, 7); b = tip[t]; add(t, b, set, voters[b])
       :: else
       fi
    fi;
    a = 0; b = 0; t = 0; set = 0
  }
  od
}
