// A model-made test program that calls exit(3) with a send pending. As a library, it joins when it
// is loaded.
#include <landfall/landfall.h>
#include <stdio.h>
#include <unistd.h>

#ifndef ONLY_MAIN
__attribute__((constructor)) static void start(void) {
  landfall_queue* pool = NULL;
  landfall_node* node = NULL;
  if (landfall_pool_create(1, landfall_normal, &pool) || landfall_join(NULL, pool, &node) ||
      landfall_send(landfall_node_channel(node), 0, 7, "x", 1, NULL, NULL, NULL))
    _exit(2);
}
#endif

#ifndef ONLY_LIBRARY
int main(void) { return 3; }
#endif
