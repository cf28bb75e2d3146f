// A model-made test: a record is never received, and the program closes its node. The argument says
// what it does with the result.
#include <landfall/landfall.h>
#include <string.h>

int main(int count, char** arguments) {
  if (count != 2) return 2;
  landfall_queue* pool = NULL;
  landfall_node* node = NULL;
  if (landfall_pool_create(1, landfall_normal, &pool) || landfall_join(NULL, pool, &node)) return 2;
  if (landfall_send_copy(landfall_node_channel(node), 0, 7, "x", 1, NULL, NULL, NULL)) return 2;
  if (strcmp(arguments[1], "drops") == 0) landfall_close(node);
  if (strcmp(arguments[1], "casts") == 0) (void)landfall_close(node);
  if (strcmp(arguments[1], "binds") == 0) (landfall_close)(node);  // As from another language.
  if (strcmp(arguments[1], "checks") == 0 && landfall_close(node) != landfall_closed) return 2;
  const landfall_code kept =
      strcmp(arguments[1], "keeps") == 0 ? landfall_close(node) : landfall_closed;
  landfall_node_free(node);
  landfall_queue_free(pool);
  return kept == landfall_closed ? 0 : 2;
}
