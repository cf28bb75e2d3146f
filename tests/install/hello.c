// What examples/hello.cpp does, in C.
#include <landfall/landfall.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>

static void check(landfall_code code, const char* cause) {
  if (code == landfall_ok) return;
  fprintf(stderr, "%s\n", cause != NULL ? cause : landfall_last_error());
  _Exit(EXIT_FAILURE);
}

static void completed(void* finished, const landfall_completion* done) {
  check(done->code, done->message);
  sem_post(finished);
}

int main(void) {
  landfall_queue* pool = NULL;
  landfall_node* node = NULL;
  check(landfall_pool_create(1, landfall_normal, &pool), NULL);
  check(landfall_join(NULL, pool, &node), NULL);

  const landfall_channel* channel = landfall_node_channel(node);
  const landfall_rank rank = landfall_own_rank(channel);
  landfall_rank sender = rank;
  sem_t finished;
  sem_init(&finished, 0, 0);
  check(landfall_receive(channel, landfall_only(1 - rank), 0, &sender, sizeof sender, completed,
                         &finished, NULL),
        NULL);
  check(landfall_send(channel, 1 - rank, 0, &rank, sizeof rank, completed, &finished, NULL), NULL);
  sem_wait(&finished);
  sem_wait(&finished);
  printf("hello from rank %u\n", sender);

  landfall_node_free(node);
  landfall_queue_free(pool);
}
