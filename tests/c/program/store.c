#include <string.h>

#include "support.h"

typedef struct Got {
  Outcome outcome;
  landfall_pinned blocks[3];
  size_t count;
} Got;

static void keep(void* context, const landfall_completion* done, landfall_pinned* blocks,
                 size_t count) {
  Got* got = context;
  for (got->count = 0; got->count < count; ++got->count)
    got->blocks[got->count] = blocks[got->count];
  record(&got->outcome, done);
}

void store(void) {
  static char tile[1 << 20];
  Player player = join(NULL, NULL);
  landfall_store* blocks = NULL;
  const landfall_store_options options = {.struct_size = sizeof options,
                                          .cache_bytes = 2 * sizeof tile};
  OK(landfall_store_create(player.channel, &options, &blocks));
  landfall_store* second = NULL;
  CHECK(landfall_store_create(player.channel, NULL, &second) == landfall_invalid_argument);

  Outcome released;
  memset(tile, 'a' + (int)player.rank, sizeof tile);
  OK(landfall_store_publish(blocks, 7, tile, sizeof tile, INTO(released)));
  const landfall_block_name names[] = {{0, 7}, {1, 7}, {2, 7}, {0, 8}};
  Got got;
  expect(&got.outcome);
  OK(landfall_store_get(blocks, names, 3, keep, &got, NULL));
  OK(await(&got.outcome));
  CHECK(got.count == 3);
  for (int owner = 0; owner < 3; ++owner) {
    CHECK(got.blocks[owner].size == sizeof tile);
    CHECK(((const char*)got.blocks[owner].data)[sizeof tile - 1] == 'a' + owner);
    landfall_unpin(&got.blocks[owner]);
  }

  landfall_get_id unpublished = 0;
  const landfall_get_options named = {.struct_size = sizeof named, .id = &unpublished};
  OK(landfall_store_get(blocks, &names[3], 1, keep, &got, &named));
  OK(landfall_store_cancel(blocks, unpublished));
  CHECK(await(&got.outcome) == landfall_cancelled && got.count == 0);

  meet(&player);
  OK(landfall_store_withdraw(blocks, 7));
  OK(await(&released));
  landfall_store_free(blocks);
  leave(&player);
}
