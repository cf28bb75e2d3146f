#include <string.h>
#include <sys/prctl.h>

#include "support.h"

enum { tag = 5, tile_bytes = 1 << 20 };

static char tile[tile_bytes];

/// Ranks 1 and 2 each send a header and a tile to rank 0, which thanks them.
static void collect_tiles(const Player* self) {
  landfall_set* senders = NULL;
  OK(landfall_set_create((landfall_rank[]){2, 1}, 2, &senders));
  landfall_rank seen = 0;
  for (int i = 0; i < 2; ++i) {
    Outcome received;
    landfall_rank header = 0;
    const landfall_piece pieces[] = {{&header, sizeof header}, {tile, tile_bytes}};
    OK(landfall_receive_scatter(self->channel, landfall_among(senders), tag, pieces, 2,
                                INTO(received), NULL));
    OK(await(&received));
    CHECK(received.done.peer == header && received.done.tag == tag);
    CHECK(received.done.size == sizeof header + tile_bytes && received.done.ready_at_ns > 0);
    CHECK(tile[0] == (char)header && memcmp(tile, tile + 1, tile_bytes - 1) == 0);
    seen |= header;
    OK(landfall_send(self->channel, header, UINT64_MAX, "thanks", 7, NULL, NULL, NULL));
  }
  CHECK(seen == 3);
  landfall_set_free(senders);
}

void transfers(void) {
  Player self = join(NULL, NULL);
  Outcome outcome;
  if (self.rank == 0) {
    collect_tiles(&self);
  } else {
    memset(tile, (int)self.rank, tile_bytes);
    const landfall_const_piece pieces[] = {{&self.rank, sizeof self.rank}, {tile, tile_bytes}};
    const landfall_post_options urgent = {.struct_size = sizeof urgent, .priority = 3};
    OK(landfall_send_gather(self.channel, 0, tag, pieces, 2, INTO(outcome), &urgent));
    CHECK(await(&outcome) == landfall_ok && outcome.done.delivery == landfall_delivered);
    char answer[16];
    OK(landfall_receive(self.channel, landfall_any(), UINT64_MAX, answer, sizeof answer,
                        INTO(outcome), NULL));
    CHECK(await(&outcome) == landfall_ok && strcmp(answer, "thanks") == 0);
  }
  OK(landfall_drain(self.node, INTO(outcome)));
  OK(await(&outcome));
  meet(&self);
  leave(&self);
}

/// Each rank fills its copy budget with records to itself, then makes room by receiving them.
void copies(void) {
  const landfall_options options = {.struct_size = sizeof options, .copy_budget_bytes = 64 << 10};
  Player self = join(&options, NULL);
  CHECK(landfall_send_copy(self.channel, self.rank, tag, tile, tile_bytes, NULL, NULL, NULL) ==
        landfall_too_large);
  int sent = 0;
  int numbers[256] = {0};
  while (landfall_send_copy(self.channel, self.rank, tag, numbers, sizeof numbers, NULL, NULL,
                            NULL) == landfall_ok) {
    numbers[0] = ++sent;
    CHECK(sent <= 64);
  }
  CHECK(sent > 0 && strcmp(landfall_last_error(), landfall_code_meaning(landfall_no_room)) == 0);

  sem_t room;
  sem_init(&room, 0, 0);
  OK(landfall_on_room(self.channel, give, &room));
  for (int i = 0; i < sent; ++i) {
    Outcome received;
    OK(landfall_receive(self.channel, landfall_only(self.rank), tag, numbers, sizeof numbers,
                        INTO(received), NULL));
    CHECK(await(&received) == landfall_ok && numbers[0] == i);
  }
  take(&room);
  leave(&self);
}

/// What a handler passes to the main thread. `ended` is first, so that `record` can share it.
typedef struct Desk {
  Outcome ended;
  sem_t filled;
  landfall_message message;
  landfall_offer offer;
} Desk;

static void keep_message(void* context, landfall_message message) {
  Desk* desk = context;
  desk->message = message;
  give(&desk->filled);
}

static void keep_offer(void* context, landfall_offer offer) {
  Desk* desk = context;
  desk->offer = offer;
  give(&desk->filled);
}

/// With room for one message, the second comes only once the first is released.
void subscriptions(void) {
  Player self = join(NULL, NULL);
  Desk desk;
  sem_init(&desk.filled, 0, 0);
  landfall_operation subscription = 0;
  const landfall_subscription_limits limits = {.struct_size = sizeof limits, .messages = 1};
  OK(landfall_subscribe(self.channel, tag, &limits, keep_message, INTO(desk.ended), &subscription));
  const char* words[] = {"one", "two"};
  for (int i = 0; i < 2; ++i) {
    OK(landfall_send(self.channel, (self.rank + 1) % 3, tag, words[i], 4, NULL, NULL, NULL));
  }
  for (int i = 0; i < 2; ++i) {
    take(&desk.filled);
    landfall_message message = desk.message;
    meet(&self);
    CHECK(sem_trywait(&desk.filled) != 0);
    CHECK(message.source == (self.rank + 2) % 3 && message.tag == tag && message.size == 4);
    CHECK(strcmp(message.data, words[i]) == 0);
    landfall_message_release(&message);
    landfall_message_release(&message);
  }
  OK(landfall_cancel(self.channel, subscription));
  CHECK(await(&desk.ended) == landfall_cancelled);
  leave(&self);
}

void offers(void) {
  Player self = join(NULL, NULL);
  Desk desk;
  sem_init(&desk.filled, 0, 0);
  OK(landfall_on_offer(self.channel, tag, tag + 1, keep_offer, INTO(desk.ended), NULL));
  const landfall_rank next = (self.rank + 1) % 3;
  Outcome sent;
  Outcome received;

  OK(landfall_send(self.channel, next, tag, "wanted", 7, INTO(sent), NULL));
  take(&desk.filled);
  CHECK(desk.offer.source == (self.rank + 2) % 3 && desk.offer.tag == tag && desk.offer.size == 7);
  OK(landfall_offer_accept(&desk.offer, tile, 7, INTO(received)));
  CHECK(landfall_offer_accept(&desk.offer, tile, 7, NULL, NULL) == landfall_invalid_argument);
  CHECK(await(&received) == landfall_ok && strcmp(tile, "wanted") == 0);
  OK(await(&sent));
  meet(&self);

  OK(landfall_send(self.channel, next, tag + 1, tile, tile_bytes, INTO(sent), NULL));
  take(&desk.filled);
  landfall_offer_reject(&desk.offer);
  CHECK(await(&sent) == landfall_rejected && sent.done.delivery == landfall_not_delivered);
  meet(&self);
  leave(&self);
  CHECK(await(&desk.ended) == landfall_closed);
}

static void scatter_offer(void* outcome, landfall_offer offer) {
  const landfall_piece halves[] = {{tile + 100, 3}, {tile, 4}};
  const landfall_post_options at_once = {.struct_size = sizeof at_once, .at_once = true};
  CHECK(offer.header == 42);
  OK(landfall_offer_accept_scatter(&offer, halves, 2, INTO(*(Outcome*)outcome), &at_once));
}

static void check_header(void* seen, landfall_message message) {
  CHECK(message.header == 42 && message.tag == tag + 5 && strcmp(message.data, "wanted") == 0);
  landfall_message_release(&message);
  give(seen);
}

static void wait_for(void* released) { take(released); }

/// The only worker is held throughout.
void at_once(void) {
  Player self = join(NULL, NULL);
  Outcome received;
  sem_t seen;
  sem_t released;
  sem_init(&seen, 0, 0);
  sem_init(&released, 0, 0);
  OK(landfall_submit(self.queue, wait_for, &released));
  const landfall_post_options options = {
      .struct_size = sizeof options, .header = 42, .at_once = true};
  OK(landfall_on_offer_with(self.channel, tag, tag, scatter_offer, NULL, &received, &options));
  OK(landfall_subscribe_range(self.channel, tag + 1, tag + 9, NULL, check_header, NULL, &seen,
                              &options));
  for (landfall_tag on = tag; on <= tag + 5; on += 5) {
    Outcome sent;
    OK(landfall_send(self.channel, (self.rank + 1) % 3, on, "wanted", 7, INTO(sent), &options));
    OK(await(&sent));
  }
  take(&seen);
  CHECK(await(&received) == landfall_ok && received.done.header == 42);
  CHECK(memcmp(tile + 100, "wan", 3) == 0 && strcmp(tile, "ted") == 0);
  give(&released);
  meet(&self);
  leave(&self);
}

void endings(void) {
  Player self = join(NULL, NULL);
  Outcome outcome;
  landfall_operation operation = 0;
  const landfall_post_options named = {.struct_size = sizeof named, .operation = &operation};
  OK(landfall_receive(self.channel, landfall_any(), tag, NULL, 0, INTO(outcome), &named));
  OK(landfall_cancel(self.channel, operation));
  CHECK(await(&outcome) == landfall_cancelled);

  landfall_channel* side = NULL;
  OK(landfall_channel_create(self.channel, 7, &side));
  OK(landfall_receive(side, landfall_any(), tag, NULL, 0, INTO(outcome), NULL));
  if (self.rank == 1) OK(landfall_revoke(side, "100%s diverged"));
  landfall_channel_free(side);
  CHECK(await(&outcome) == landfall_revoked && strstr(outcome.message, "100%s diverged") != NULL);

  meet(&self);
  OK(landfall_close(self.node));
  OK(landfall_send(self.channel, 0, tag, NULL, 0, INTO(outcome), NULL));
  CHECK(await(&outcome) == landfall_closed);
  leave(&self);
}

static void append_digits(void* context, void* lower, const void* higher, size_t count) {
  (void)context;
  for (size_t i = 0; i < count; ++i) strcat((char*)lower + 4 * i, (const char*)higher + 4 * i);
}

static void append_off_the_workers(void* context, void* lower, const void* higher, size_t count) {
  char thread[16] = {0};
  prctl(PR_GET_NAME, thread);
  CHECK(strcmp(thread, "lf-control") == 0);
  append_digits(context, lower, higher, count);
}

static void reduce_at_once(landfall_collectives* group, landfall_rank rank) {
  char digits[4] = {(char)('0' + rank)};
  const landfall_combiner append = {.combine = append_off_the_workers,
                                    .element_bytes = sizeof digits,
                                    .name = "appended digits",
                                    .at_once = true};
  Outcome outcome;
  OK(landfall_collectives_set_priority(group, (int32_t)rank));  // Members need not agree.
  OK(landfall_allreduce_by(group, digits, 1, &append, INTO(outcome)));
  OK(await(&outcome));
  CHECK(strcmp(digits, "012") == 0);
}

void collectives(void) {
  Player self = join(NULL, NULL);
  landfall_collectives* group = landfall_node_collectives(self.node);
  Outcome outcomes[4];
  double halves[] = {0.5, self.rank};
  int32_t least = -(int32_t)self.rank;
  uint64_t most = (uint64_t)self.rank << 62;
  char digits[4] = {(char)('0' + self.rank)};
  OK(landfall_allreduce(group, halves, 2, landfall_double, landfall_sum, INTO(outcomes[0])));
  OK(landfall_allreduce(group, &least, 1, landfall_int32, landfall_min, INTO(outcomes[1])));
  OK(landfall_allreduce(group, &most, 1, landfall_uint64, landfall_max, INTO(outcomes[2])));
  OK(landfall_allreduce_with(group, digits, 1, sizeof digits, "appended digits", append_digits,
                             INTO(outcomes[3])));
  for (int i = 0; i < 4; ++i) OK(await(&outcomes[i]));
  CHECK(halves[0] == 1.5 && halves[1] == 3 && least == -2 && most == UINT64_C(1) << 63);
  CHECK(strcmp(digits, "012") == 0);

  const landfall_combiner sum = {.type = landfall_int32, .how = landfall_sum};
  const size_t counts[3] = {1, 0, 2};
  int32_t blocks[3] = {1, 2, 3};
  OK(landfall_reduce_scatter(group, blocks, counts, 3, &sum, INTO(outcomes[0])));
  OK(await(&outcomes[0]));
  OK(landfall_all_gather(group, blocks, counts, 3, sizeof blocks[0], INTO(outcomes[0])));
  OK(await(&outcomes[0]));
  CHECK(blocks[0] == 3 && blocks[1] == 6 && blocks[2] == 9);

  const landfall_combiner append = {
      .combine = append_digits, .element_bytes = sizeof digits, .name = "appended digits"};
  digits[0] = (char)('0' + self.rank);
  digits[1] = 0;
  OK(self.rank == 1
         ? landfall_reduce_tile(group, landfall_any(), tag, digits, 1, &append, INTO(outcomes[0]),
                                NULL)
         : landfall_contribute(group, 1, tag, digits, 1, &append, INTO(outcomes[0]), NULL));
  OK(await(&outcomes[0]));
  CHECK(self.rank != 1 || strcmp(digits, "102") == 0);
  reduce_at_once(group, self.rank);
  CHECK(landfall_contribute(group, 1, tag, digits, 1, NULL, NULL, NULL, NULL) ==
        landfall_invalid_argument);

  Outcome relayed;
  if (self.rank == 1) {
    memset(tile, 'x', tile_bytes);
    OK(landfall_multicast(group, landfall_any(), tag, tile, tile_bytes, INTO(relayed), NULL));
  } else {
    OK(landfall_receive_multicast(group, 1, landfall_any(), tag, tile, tile_bytes, INTO(relayed),
                                  NULL));
  }
  CHECK(await(&relayed) == landfall_ok && relayed.done.size == tile_bytes);
  CHECK(tile[0] == 'x' && memcmp(tile, tile + 1, tile_bytes - 1) == 0);

  // The sizes agree, but rank 2 means something else by them.
  landfall_channel* spare = NULL;
  OK(landfall_channel_create(self.channel, 1, &spare));
  OK(landfall_collectives_create(spare, landfall_any(), &group));
  CHECK(landfall_allreduce_with(group, digits, 1, sizeof digits, NULL, append_digits, NULL, NULL) ==
        landfall_invalid_argument);
  digits[1] = 0;
  OK(landfall_allreduce_with(group, digits, 1, sizeof digits,
                             self.rank == 2 ? "sum of floats" : "appended digits", append_digits,
                             INTO(outcomes[3])));
  CHECK(await(&outcomes[3]) == landfall_invalid_argument ||
        outcomes[3].done.code == landfall_revoked);
  landfall_collectives_free(group);
  landfall_channel_free(spare);
  meet(&self);
  leave(&self);
}
