#include <string.h>

#include "support.h"

enum { part_count = 3, tile_bytes = 1 << 20 };

typedef struct Entered {
  Outcome outcome;
  landfall_view* view;
} Entered;

static void keep_view(void* context, const landfall_completion* done, landfall_view* view) {
  Entered* entered = context;
  entered->view = view;
  record(&entered->outcome, done);
}

typedef struct Found {
  Outcome outcome;
  landfall_restored restored;
  landfall_restored_block blocks[part_count];
} Found;

static void keep_blocks(void* context, const landfall_completion* done,
                        const landfall_restored* restored) {
  Found* found = context;
  found->restored = *restored;
  for (size_t i = 0; i < restored->count; ++i) found->blocks[i] = restored->blocks[i];
  record(&found->outcome, done);
}

/// Enters the next view, and restores the parts that fall to this rank.
static landfall_view* resume(const Player* player, landfall_checkpoints* saved, Found* found) {
  Entered entered;
  expect(&entered.outcome);
  OK(landfall_next_view(player->node, keep_view, &entered));
  OK(await(&entered.outcome));

  landfall_rank owners[part_count];
  landfall_part parts[part_count];
  size_t count = 0;
  OK(landfall_deal_parts(entered.view, owners, part_count));
  for (landfall_part part = 0; part < part_count; ++part) {
    if (owners[part] == player->rank) parts[count++] = part;
  }
  expect(&found->outcome);
  OK(landfall_checkpoints_restore(saved, entered.view, parts, count, keep_blocks, found));
  OK(await(&found->outcome));
  return entered.view;
}

/// Rank 0 leaves after a checkpoint, and rank 2 takes its part over.
void checkpoints(void) {
  static char tile[tile_bytes];
  Player player = join(NULL, NULL);
  landfall_checkpoints* saved = NULL;
  const landfall_checkpoint_options options = {.struct_size = sizeof options, .subject = "tiles"};
  OK(landfall_checkpoints_create(player.channel, &options, &saved));
  CHECK(landfall_checkpoints_restore(saved, NULL, NULL, 0, NULL, NULL) ==
        landfall_invalid_argument);

  Found found;
  landfall_view* view = resume(&player, saved, &found);
  CHECK(found.restored.state == landfall_restored_fresh);
  memset(tile, 'a' + (int)player.rank, sizeof tile);
  const landfall_saved_block block = {player.rank, 7, tile, sizeof tile};
  Outcome done;
  OK(landfall_checkpoints_save(saved, 40, &block, 1, INTO(done)));
  OK(await(&done));
  meet(&player);

  if (player.rank != 0) {
    landfall_view_free(view);
    view = resume(&player, saved, &found);
    CHECK(found.restored.state == landfall_restored_saved && found.restored.step == 40);
    CHECK(found.restored.count == player.rank);
    for (size_t i = 0; i < found.restored.count; ++i) {
      landfall_restored_block* got = &found.blocks[i];
      CHECK(got->part == (player.rank == 1 ? 1 : 2 * i) && got->key == 7);
      memset(tile, 'a' + (int)got->part, sizeof tile);
      CHECK(got->bytes.size == sizeof tile && memcmp(got->bytes.data, tile, sizeof tile) == 0);
      landfall_unpin(&got->bytes);
    }
    OK(landfall_checkpoints_finish(saved, INTO(done)));
    OK(await(&done));
  }
  landfall_view_free(view);
  landfall_checkpoints_free(saved);
  leave(&player);
}
