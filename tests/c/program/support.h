#pragma once

#include <semaphore.h>

#include "landfall/landfall.h"

#define CHECK(condition) ((condition) ? (void)0 : give_up(__FILE__, __LINE__, #condition))
#define OK(call) CHECK((call) == landfall_ok)
/// Expands to the callback and context arguments of a post.
#define INTO(outcome) record, expect(&(outcome))

/// One of a job's three ranks.
typedef struct Player {
  landfall_queue* queue;
  landfall_node* node;
  const landfall_channel* channel;
  landfall_rank rank;
} Player;

/// A completion that the main thread can wait for.
typedef struct Outcome {
  sem_t came;
  landfall_completion done;
  char message[1024];
} Outcome;

_Noreturn void give_up(const char* file, int line, const char* condition);

Outcome* expect(Outcome* outcome);
void record(void* outcome, const landfall_completion* done);
landfall_code await(Outcome* outcome);
/// Waits for a post, and gives up after a minute.
void take(sem_t* semaphore);
/// A `landfall_task` that posts a semaphore.
void give(void* semaphore);

/// With a null queue, on a new pool.
Player join(const landfall_options* options, landfall_queue* queue);
void meet(const Player* player);
void leave(Player* player);

// The scenarios. Each runs on every rank.
void transfers(void);
void copies(void);
void subscriptions(void);
void offers(void);
void at_once(void);
void endings(void);
void collectives(void);
void store(void);
void checkpoints(void);
void two_levels(void);
void views(void);
void own_queue(void);
void exchange(void);
void diagnostics(void);
void misuse(void);
void crash(void);
void stop(void);
