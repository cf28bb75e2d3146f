// Loads the library, joins a job of one and unloads it, many times over, as a plug-in's host may.
#include <dlfcn.h>
#include <landfall/landfall.h>
#include <stdio.h>
#include <stdlib.h>

#define CALL(library, name) ((__typeof__(name)*)dlsym(library, #name))

int main(int count, char** arguments) {
  for (int round = 0; count == 2 && round < 100; ++round) {
    void* const library = dlopen(arguments[1], RTLD_NOW);
    if (library == NULL) return EXIT_FAILURE;
    landfall_queue* pool = NULL;
    landfall_node* node = NULL;
    if (CALL(library, landfall_pool_create)(1, landfall_normal, &pool) != landfall_ok ||
        CALL(library, landfall_join)(NULL, pool, &node) != landfall_ok) {
      fprintf(stderr, "round %d: %s\n", round, CALL(library, landfall_last_error)());
      return EXIT_FAILURE;
    }
    CALL(library, landfall_node_free)(node);
    CALL(library, landfall_queue_free)(pool);
    dlclose(library);
  }
  FILE* const status = fopen("/proc/self/status", "r");
  for (int next = fgetc(status); next != EOF; next = fgetc(status)) putchar(next);
  fclose(status);
}
