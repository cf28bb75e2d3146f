#include <signal.h>
#include <string.h>
#include <time.h>

#include "support.h"

enum { victim = 2, event_kinds = landfall_event_replaced + 1 };

static sem_t events[event_kinds];

static void note_event(void* context, const landfall_peer_event* event) {
  (void)context;
  if (event->peer != victim) return;
  if (event->kind == landfall_event_lost) CHECK(strlen(event->cause) > 0);
  if (event->kind == landfall_event_ready) CHECK(event->generation > 0);
  give(&events[event->kind]);
}

static int64_t now_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

/// The victim may stop before it has confirmed the send that tells it to.
static void accept_any_outcome(void* context, const landfall_completion* done) {
  (void)context, (void)done;
}

/// The victim raises the signal once both others are waiting for it.
static void lose_victim(const Player* self, int signal_number) {
  Outcome outcome;
  if (self->rank == victim) {
    for (landfall_rank other = 0; other < victim; ++other) {
      OK(landfall_receive(self->channel, landfall_only(other), 0, NULL, 0, INTO(outcome), NULL));
      OK(await(&outcome));
    }
    raise(signal_number);
  }
  for (int kind = 0; kind < event_kinds; ++kind) sem_init(&events[kind], 0, 0);
  OK(landfall_on_peer_event(self->node, note_event, NULL));
  OK(landfall_watch(self->node, landfall_any()));
  Outcome met;
  OK(landfall_barrier(landfall_node_collectives(self->node), INTO(met)));
  OK(landfall_receive(self->channel, landfall_only(victim), 0, NULL, 0, INTO(outcome), NULL));
  OK(landfall_send(self->channel, victim, 0, NULL, 0, accept_any_outcome, NULL, NULL));
  const int64_t deadline_ns = now_ns() + INT64_C(10000000000);

  CHECK(await(&outcome) == landfall_peer_lost && outcome.done.peer == victim);
  CHECK(await(&met) == landfall_peer_lost || met.done.code == landfall_revoked);
  CHECK(outcome.done.ready_at_ns < deadline_ns && met.done.ready_at_ns < deadline_ns);
  take(&events[landfall_event_lost]);
}

static void count_members(const Player* self, landfall_ranks members, int32_t expected) {
  landfall_channel* fresh = NULL;
  landfall_collectives* group = NULL;
  OK(landfall_channel_create(self->channel, 1, &fresh));
  OK(landfall_collectives_create(fresh, members, &group));
  Outcome summed;
  int32_t count = 1;
  OK(landfall_allreduce(group, &count, 1, landfall_int32, landfall_sum, INTO(summed)));
  landfall_collectives_free(group);
  landfall_channel_free(fresh);
  CHECK(await(&summed) == landfall_ok && count == expected);
}

void crash(void) {
  Player self = join(NULL, NULL);
  if (landfall_generation(self.node) == 0) {
    lose_victim(&self, SIGKILL);
    take(&events[landfall_event_ready]);
    Outcome readmitted;
    OK(landfall_readmit(self.node, victim, INTO(readmitted)));
    OK(await(&readmitted));
    take(&events[landfall_event_readmitted]);
  }
  count_members(&self, landfall_any(), 3);
  leave(&self);
}

void stop(void) {
  Player self = join(NULL, NULL);
  lose_victim(&self, SIGSTOP);
  landfall_set* survivors = NULL;
  OK(landfall_set_create((landfall_rank[]){0, 1}, 2, &survivors));
  count_members(&self, landfall_among(survivors), 2);
  landfall_set_free(survivors);
  leave(&self);
}
