#include <pthread.h>
#include <string.h>

#include "support.h"

/// A scheduler of the host's own: a list of jobs that the main thread runs.
typedef struct Scheduler {
  pthread_mutex_t mutex;
  sem_t queued;
  landfall_job* jobs;
} Scheduler;

/// Puts each job at the front, so that only the ordered queue keeps callbacks in order.
static void push_jobs(void* context, landfall_job* job, size_t count) {
  Scheduler* scheduler = context;
  pthread_mutex_lock(&scheduler->mutex);
  for (; job != NULL; --count) {
    landfall_job* next = landfall_job_next(job);
    landfall_job_set_next(job, scheduler->jobs);
    scheduler->jobs = job;
    give(&scheduler->queued);
    job = next;
  }
  pthread_mutex_unlock(&scheduler->mutex);
  CHECK(count == 0);
}

static void run_job(Scheduler* scheduler) {
  pthread_mutex_lock(&scheduler->mutex);
  landfall_job* job = scheduler->jobs;
  scheduler->jobs = landfall_job_next(job);
  pthread_mutex_unlock(&scheduler->mutex);
  landfall_job_run(job);
}

static void count_in_order(void* count, const landfall_completion* done) {
  CHECK(done->code == landfall_ok && done->size == (*(uint64_t*)count)++);
}

static void set_flag(void* flag) { *(bool*)flag = true; }

static void play_on(Scheduler* scheduler, landfall_queue* queue) {
  enum { messages = 100 };
  static char buffers[messages][messages];
  static const char zeros[messages];
  Player self = join(NULL, queue);
  uint64_t count = 0;
  for (size_t i = 0; i < messages; ++i) {
    OK(landfall_receive(self.channel, landfall_any(), 0, buffers[i], messages, count_in_order,
                        &count, NULL));
    OK(landfall_send(self.channel, (self.rank + 1) % 3, 0, zeros, i, NULL, NULL, NULL));
  }
  bool ran = false;
  OK(landfall_submit(queue, set_flag, &ran));
  Outcome drained;
  OK(landfall_drain(self.node, INTO(drained)));
  do {
    take(&scheduler->queued);
    run_job(scheduler);
  } while (sem_trywait(&drained.came) != 0);
  CHECK(ran && count == messages && drained.done.code == landfall_ok);
  landfall_node_free(self.node);
  while (sem_trywait(&scheduler->queued) == 0) run_job(scheduler);
}

void own_queue(void) {
  Scheduler scheduler = {.mutex = PTHREAD_MUTEX_INITIALIZER};
  sem_init(&scheduler.queued, 0, 0);
  landfall_queue* own = NULL;
  landfall_queue* ordered = NULL;
  OK(landfall_queue_create(push_jobs, &scheduler, &own));
  OK(landfall_ordered_queue_create(own, &ordered));
  OK(landfall_lower_this_thread());
  play_on(&scheduler, ordered);
  landfall_queue_free(ordered);
  landfall_queue_free(own);
}

static void merge_bytes(void* context, void* lower, const void* higher, size_t count) {
  (void)context;
  for (size_t i = 0; i < count; ++i) ((uint8_t*)lower)[i] |= ((const uint8_t*)higher)[i];
}

/// An all-gather over a node that has already joined, in the place of MPI_Allgather.
static int gather(void* context, const void* mine, void* all, size_t each_bytes) {
  const Player* self = context;
  memset(all, 0, 3 * each_bytes);
  memcpy((char*)all + self->rank * each_bytes, mine, each_bytes);
  Outcome merged;
  OK(landfall_allreduce_with(landfall_node_collectives(self->node), all, 3 * each_bytes, 1,
                             "merged bytes", merge_bytes, INTO(merged)));
  return (int)await(&merged);
}

static int fail_to_gather(void* context, const void* mine, void* all, size_t each_bytes) {
  (void)context, (void)mine, (void)all, (void)each_bytes;
  return 42;
}

void exchange(void) {
  Player first = join(NULL, NULL);
  landfall_options options = {.struct_size = sizeof options,
                              .ignore_environment = true,
                              .rank = first.rank,
                              .size = 3,
                              .interface_name = "lo",
                              .exchange = gather,
                              .exchange_context = &first};
  Player second = join(&options, NULL);
  meet(&second);
  leave(&second);

  options.exchange = fail_to_gather;
  CHECK(landfall_join(&options, first.queue, &second.node) == landfall_join_failed);
  CHECK(second.node == NULL && strstr(landfall_last_error(), "returned 42") != NULL);
  leave(&first);
}

typedef struct Search {
  const char* wanted;
  sem_t found;
} Search;

static void search_text(void* context, const char* text) {
  Search* search = context;
  if (strstr(text, search->wanted) != NULL) give(&search->found);
}

static void search_warning(void* context, landfall_log_level level, const char* line) {
  if (level == landfall_log_warning) search_text(context, line);
}

void diagnostics(void) {
  Search searches[] = {{.wanted = "forgotten halo"},
                       {.wanted = "\"forgotten halo\""},
                       {.wanted = "# TYPE landfall_"}};
  for (int i = 0; i < 3; ++i) sem_init(&searches[i].found, 0, 0);
  const landfall_options options = {.struct_size = sizeof options,
                                    .warn_after_ms = 100,
                                    .log_level = landfall_log_info,
                                    .log_sink = search_warning,
                                    .log_context = &searches[0]};
  Player self = join(&options, NULL);
  const landfall_post_options labelled = {.struct_size = sizeof labelled,
                                          .label = "forgotten halo"};
  OK(landfall_receive(self.channel, landfall_only((self.rank + 1) % 3), 0, NULL, 0, NULL, NULL,
                      &labelled));
  OK(landfall_inspect(self.node, landfall_json, search_text, &searches[1]));
  OK(landfall_inspect(self.node, landfall_prometheus, search_text, &searches[2]));
  for (int i = 0; i < 3; ++i) take(&searches[i].found);
  meet(&self);
  CHECK(landfall_close(self.node) != landfall_ok);  // The halo never came.
  leave(&self);
}

#define REFUSED(call, cause) \
  CHECK((call) == landfall_invalid_argument && strstr(landfall_last_error(), cause) != NULL)

static void check_versions(const Player* self) {
  struct {
    landfall_post_options known;
    uint64_t added_later;
  } newer = {.known = {.struct_size = sizeof newer}};
  OK(landfall_send(self->channel, self->rank, 0, NULL, 0, NULL, NULL, &newer.known));
  newer.added_later = 1;
  REFUSED(landfall_send(self->channel, 0, 0, NULL, 0, NULL, NULL, &newer.known), "this version");

  landfall_operation untouched = 0;
  landfall_post_options older = {.struct_size = offsetof(landfall_post_options, operation),
                                 .operation = &untouched};
  OK(landfall_send(self->channel, self->rank, 0, NULL, 0, NULL, NULL, &older));
  CHECK(untouched == 0);
  older.struct_size = 0;
  REFUSED(landfall_send(self->channel, 0, 0, NULL, 0, NULL, NULL, &older), "struct_size");
}

void misuse(void) {
  Player self = join(NULL, NULL);
  landfall_collectives* group = landfall_node_collectives(self.node);
  landfall_node* node = NULL;
  const landfall_options beyond = {.struct_size = sizeof beyond, .rank = 3, .size = 3};
  REFUSED(landfall_join(&beyond, self.queue, &node), "rank");
  REFUSED(landfall_join(NULL, NULL, &node), "queue is null");
  REFUSED(landfall_pool_create(1, landfall_normal, NULL), "handle is null");
  REFUSED(landfall_send(NULL, 0, 0, NULL, 0, NULL, NULL, NULL), "channel is null");
  REFUSED(landfall_send(self.channel, 0, 0, NULL, 1, NULL, NULL, NULL), "buffer is null");
  REFUSED(landfall_watch(self.node, landfall_among(NULL)), "set is null");
  REFUSED(landfall_subscribe(self.channel, 0, NULL, NULL, NULL, NULL, NULL), "handler is null");
  REFUSED(landfall_allreduce(group, NULL, 0, (landfall_type)7, landfall_sum, NULL, NULL), "type");
  REFUSED(landfall_allreduce(group, &node, SIZE_MAX, landfall_double, landfall_sum, NULL, NULL),
          "overflows");
  check_versions(&self);

  Outcome sent;
  OK(landfall_send(self.channel, 3, 0, NULL, 0, INTO(sent), NULL));
  CHECK(await(&sent) == landfall_invalid_argument);
  CHECK(strcmp(landfall_code_name(sent.done.code), "invalid_argument") == 0);
  meet(&self);
  CHECK(landfall_close(self.node) == landfall_closed);  // Two sends were never received.
  leave(&self);
}
