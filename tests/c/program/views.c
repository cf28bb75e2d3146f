#include <signal.h>
#include <string.h>

#include "support.h"

typedef struct Next {
  Outcome outcome;
  landfall_view* view;
} Next;

static void keep(void* context, const landfall_completion* done, landfall_view* view) {
  Next* next = context;
  next->view = view;
  record(&next->outcome, done);
}

static landfall_view* next_view(const Player* player) {
  Next next;
  expect(&next.outcome);
  OK(landfall_next_view(player->node, keep, &next));
  OK(await(&next.outcome));
  return next.view;
}

/// Rank 1 commits and dies. The others go on without it, and then abort.
void views(void) {
  Player player = join(NULL, NULL);
  landfall_view* view = next_view(&player);
  CHECK(landfall_view_number(view) == 1 && landfall_view_size(view) == 3);
  CHECK(landfall_view_committed(view) == NULL);
  CHECK(landfall_view_channel(view, 8) == NULL && landfall_view_members(NULL) == NULL);

  Outcome outcome;
  if (player.rank == 1) {
    OK(landfall_view_commit(view, (landfall_commit){5, "note", 4}, INTO(outcome)));
    OK(await(&outcome));
    raise(SIGKILL);
  }
  OK(landfall_receive(landfall_view_channel(view, 0), landfall_only(player.rank), 1, NULL, 0,
                      INTO(outcome), NULL));
  CHECK(landfall_calls_for_next_view(await(&outcome)));
  landfall_view_free(view);

  view = next_view(&player);
  CHECK(landfall_view_size(view) == 2 && landfall_view_members(view)[1] == 2);
  CHECK(landfall_view_generation_of(view, 2) == 0 && landfall_view_host_of(view, 2) == 0);
  const landfall_commit* commit = landfall_view_committed(view);
  CHECK(commit->number == 5 && commit->note_size == 4 && memcmp(commit->note, "note", 4) == 0);
  OK(landfall_barrier(landfall_view_collectives(view), INTO(outcome)));
  await(&outcome);
  landfall_abort(player.node, 33, "all is checked");
  CHECK(false);
}
