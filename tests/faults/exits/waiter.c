// A model-made test program: each rank waits for a message that the other never sends.
#include <landfall/landfall.h>
#include <stdio.h>
#include <unistd.h>

static void ended(void* context, const landfall_completion* done) {
  (void)context;
  printf("ended: %s\n", done->message);
  fflush(stdout);
}

int main(void) {
  landfall_queue* pool = NULL;
  landfall_node* node = NULL;
  if (landfall_pool_create(1, landfall_normal, &pool) || landfall_join(NULL, pool, &node)) return 2;
  const landfall_channel* channel = landfall_node_channel(node);
  const landfall_rank other = 1 - landfall_own_rank(channel);
  if (landfall_receive(channel, landfall_only(other), 7, NULL, 0, ended, NULL, NULL)) return 2;
  puts("ready");
  fflush(stdout);
  pause();
  return 0;
}
