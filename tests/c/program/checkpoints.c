#include <stdlib.h>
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

typedef struct Solver {
  landfall_checkpoints* saved;
  landfall_part part;
  int setbacks;
  sem_t released;
  sem_t unpinned;
  Outcome done;
  Outcome ended;
} Solver;

static void note_release(void* solver, const landfall_completion* done) {
  OK(done->code);
  give(&((Solver*)solver)->released);
}
static void note_save(void* solver, const landfall_completion* done) {
  record(&((Solver*)solver)->done, done);
}
static void note_setback(void* solver, const landfall_completion* done) {
  CHECK(done->code == landfall_revoked);
  ++((Solver*)solver)->setbacks;
}

/// It saves a plain block and a pinned one in the first view, and finds them in the second.
static landfall_code solve(void* context, const landfall_view* view) {
  static const char constants[8192] = "constants";
  Solver* solver = context;
  Found found;
  expect(&found.outcome);
  OK(landfall_checkpoints_restore(solver->saved, view, &solver->part, 1, keep_blocks, &found));
  OK(await(&found.outcome));
  if (found.restored.state == landfall_restored_saved) {
    CHECK(found.restored.count == 2 && !found.restored.has_fallen_back);
    CHECK(strcmp(found.blocks[0].bytes.data, "field") == 0);
    CHECK(memcmp(found.blocks[1].bytes.data, constants, sizeof constants) == 0);
    for (int i = 0; i < 2; ++i) landfall_unpin(&found.blocks[i].bytes);
    CHECK(sem_trywait(&solver->unpinned) != 0);
    OK(landfall_checkpoints_finish(solver->saved, INTO(solver->done)));
    return await(&solver->done);
  }

  char field[] = "field";
  const landfall_saved_block blocks[] = {{solver->part, 0, field, sizeof field},
                                         {solver->part, 1, NULL, 0}};
  landfall_pinned pins[2] = {{0}};
  OK(landfall_pin(constants, sizeof constants, give, &solver->unpinned, &pins[1]));
  const landfall_save_options options = {sizeof options, note_release, pins, true};
  const landfall_saved_block half[] = {blocks[0], {solver->part, 1, constants, 4096}};
  OK(landfall_checkpoints_save_with(solver->saved, 4, half, 2, INTO(solver->done),
                                    &(landfall_save_options){sizeof options, NULL, pins, false}));
  CHECK(await(&solver->done) == landfall_invalid_argument);
  expect(&solver->done);
  OK(landfall_checkpoints_save_with(solver->saved, 5, blocks, 2, note_save, solver, &options));
  landfall_unpin(&pins[1]);
  take(&solver->released);
  field[0] = 'y';
  OK(await(&solver->done));
  uint64_t step = 0;
  CHECK(landfall_checkpoints_step_in_folder(solver->saved, &step) && step == 5);

  OK(landfall_view_on_end(view, true, INTO(solver->ended)));
  OK(landfall_barrier(landfall_view_collectives(view), INTO(solver->done)));
  await(&solver->done);  // A faster member may end the view meanwhile.
  return solver->part == 0 ? landfall_revoked : await(&solver->ended);
}

void two_levels(void) {
  Player player = join(NULL, NULL);
  Solver solver = {.part = player.rank};
  CHECK(sem_init(&solver.released, 0, 0) == 0 && sem_init(&solver.unpinned, 0, 0) == 0);
  const landfall_checkpoint_options options = {sizeof options, getenv("SAVES"), "tiles", 60000};
  OK(landfall_checkpoints_create(player.channel, &options, &solver.saved));
  CHECK(landfall_run_in_views(player.node, NULL, NULL, NULL) == landfall_invalid_argument);
  const landfall_recovery_options recovery = {sizeof recovery, 0, note_setback};
  OK(landfall_run_in_views(player.node, solve, &solver, &recovery));
  CHECK(solver.setbacks == 1);
  take(&solver.unpinned);
  landfall_checkpoints_free(solver.saved);
  leave(&player);
}
