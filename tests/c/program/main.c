#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "support.h"

void give_up(const char* file, int line, const char* condition) {
  fprintf(stderr, "%s:%d: not true: %s (last error: %s)\n", file, line, condition,
          landfall_last_error());
  _Exit(1);
}

Outcome* expect(Outcome* outcome) {
  sem_init(&outcome->came, 0, 0);
  return outcome;
}

void record(void* context, const landfall_completion* done) {
  Outcome* outcome = context;
  outcome->done = *done;
  snprintf(outcome->message, sizeof outcome->message, "%s", done->message);
  if (done->code != landfall_ok) fprintf(stderr, "completed with: %s\n", done->message);
  give(&outcome->came);
}

landfall_code await(Outcome* outcome) {
  take(&outcome->came);
  return outcome->done.code;
}

void take(sem_t* semaphore) {
  const struct timespec deadline = {.tv_sec = time(NULL) + 60};
  CHECK(sem_timedwait(semaphore, &deadline) == 0);
}

void give(void* semaphore) { sem_post(semaphore); }

Player join(const landfall_options* options, landfall_queue* queue) {
  Player player = {.queue = queue};
  if (queue == NULL) OK(landfall_pool_create(1, landfall_normal, &player.queue));
  OK(landfall_join(options, player.queue, &player.node));
  player.channel = landfall_node_channel(player.node);
  player.rank = landfall_own_rank(player.channel);
  CHECK(landfall_size(player.channel) == 3);
  return player;
}

void meet(const Player* player) {
  Outcome met;
  OK(landfall_barrier(landfall_node_collectives(player->node), INTO(met)));
  OK(await(&met));
}

void leave(Player* player) {
  landfall_node_free(player->node);
  landfall_queue_free(player->queue);
}

int main(int argc, char** argv) {
#define SCENARIO(name) \
  { #name, name }
  const struct {
    const char* name;
    void (*play)(void);
  } scenarios[] = {SCENARIO(transfers),   SCENARIO(copies),    SCENARIO(subscriptions),
                   SCENARIO(offers),      SCENARIO(at_once),   SCENARIO(endings),
                   SCENARIO(collectives), SCENARIO(own_queue), SCENARIO(exchange),
                   SCENARIO(diagnostics), SCENARIO(misuse),    SCENARIO(crash),
                   SCENARIO(stop),        SCENARIO(store),     SCENARIO(checkpoints),
                   SCENARIO(views),       SCENARIO(two_levels)};
  CHECK(argc == 2);
  for (size_t i = 0; i < sizeof scenarios / sizeof *scenarios; ++i) {
    if (strcmp(argv[1], scenarios[i].name) != 0) continue;
    scenarios[i].play();
    puts("passed");
    return 0;
  }
  give_up(__FILE__, __LINE__, "the scenario exists");
}
