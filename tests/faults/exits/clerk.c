// A model-made test of every kind of request through the C interface. One rank of c_record.sh.
// It appends "TIME VERB FIELDS..." lines to life-N. SIGUSR1 has it leave at a point of its choice.
#define _GNU_SOURCE
#include <fcntl.h>
#include <landfall/landfall.h>
#include <semaphore.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

typedef unsigned long u64;
typedef struct {
  u64 id, count, wanted;
  char kind;
  u64 words[];
} request;

static u64 life, requests, self, plant, part_count, open_requests, step, tile_words;
static int record, has_failed;
static volatile sig_atomic_t must_leave;
static sem_t ended;
static landfall_queue* queue;
static landfall_node* node;
static landfall_view* view;
static landfall_checkpoints* checkpoints;

static u64 setting(const char* name) {
  const char* text = getenv(name);
  return text ? strtoul(text, NULL, 10) : 0;
}
static u64 mix(u64 x) { return ((x ^ x >> 31) * 0x9e3779b97f4a7c15UL + 1) >> 16; }

static void note(const char* format, ...) {
  char line[4096];
  struct timespec now;
  va_list values;
  clock_gettime(CLOCK_MONOTONIC, &now);
  int size = snprintf(line, 32, "%ld.%09ld ", now.tv_sec, now.tv_nsec);
  va_start(values, format);
  size += vsnprintf(line + size, 4000, format, values);
  va_end(values);
  line[size] = '\n';
  if (write(record, line, size + 1) < 0) _exit(2);
}

static u64 words_for(u64 seed) {
  const u64 kind = mix(seed) % 32;
  return 1 + mix(seed + 1) % (kind < 20 ? 64 : kind < 31 ? 4000 : tile_words);
}
static void fill(u64* words, u64 count, u64 name) {
  for (u64 i = 0; i < count; ++i) words[i] = name * (2 * i + 1);
}
static int matches(const u64* words, u64 count, u64 name) {
  u64 wrong = 0;
  for (u64 i = 0; i < count; ++i) wrong |= words[i] ^ name * (2 * i + 1);
  return wrong == 0;
}

static request* begin(char kind, u64 peer, u64 tag, u64 count) {
  request* made = calloc(1, sizeof *made + count * 8);
  if (!made) _exit(2);
  made->id = life << 32 | ++requests, made->count = count, made->kind = kind;
  note("post %lu %c %lu %lu %lu %lu", made->id, kind, landfall_view_number(view), peer, tag, count);
  open_requests += kind != 'p';
  return made;
}
static void end(request* over, const landfall_completion* done, int good, u64 value) {
  note("done %lu %s %d %d %lu %.200s", over->id, landfall_code_name(done->code), done->delivery,
       good, value, done->message);
  if (over->kind != 'p') {
    has_failed |= done->code != landfall_ok && done->code != landfall_bad_checkpoint &&
                  done->code != landfall_save_skipped;
    must_leave |= done->code == landfall_replaced;
    sem_post(&ended);
  }
  explicit_bzero(over->words, over->count * 8);
  free(over);
}
static void arrive(const u64* words, u64 size) {
  if (plant == 1 && mix(words[0]) % 500 == 0) return;
  note("got %lu %lu %d", words[0], size / 8, matches(words, size / 8, words[0]));
}
static void on_done(void* context, const landfall_completion* done) {
  request* over = context;
  if (over->kind == 'r' && !done->code) arrive(over->words, done->size);
  end(over, done,
      over->kind == 'r' ? done->size == over->count * 8
                        : !over->wanted || matches(over->words, over->count, over->wanted),
      0);
}
static void on_message(void* context, landfall_message message) {
  (void)context;
  arrive(message.data, message.size);
  landfall_message_release(&message);
}
static void on_block(void* context, const landfall_completion* done, landfall_pinned* blocks,
                     size_t count) {
  const u64 name = ((request*)context)->wanted;
  const int good =
      count && blocks->size == 8 * words_for(name) && matches(blocks->data, blocks->size / 8, name);
  if (count) landfall_unpin(blocks);
  end(context, done, good, 0);
}
static void on_view(void* context, const landfall_completion* done, landfall_view* next) {
  u64 members = 0;
  for (u64 i = 0; i < landfall_view_size(next); ++i) {
    const landfall_rank rank = landfall_view_members(next)[i];
    members = mix(members + rank * 1000UL + landfall_view_generation_of(next, rank));
  }
  if (next) note("view %lu %lu %zu", landfall_view_number(next), members, landfall_view_size(next));
  landfall_view_free(view);
  view = next;
  end(context, done, 1, landfall_view_committed(next) ? landfall_view_committed(next)->number : 0);
}
static void on_restored(void* context, const landfall_completion* done,
                        const landfall_restored* result) {
  int good = result->step == 0 || result->count == ((request*)context)->wanted;
  for (u64 i = 0; i < result->count; ++i) {
    landfall_restored_block* block = &result->blocks[i];
    const u64 name = mix(result->step) + block->part;
    good &= block->bytes.size == 8 * words_for(name) &&
            matches(block->bytes.data, block->bytes.size / 8, name);
    landfall_unpin(&block->bytes);
  }
  end(context, done, good, result->step - (plant == 2 && result->step ? 2 : 0));
}

static int await(void) {
  while (open_requests > 0) open_requests -= sem_wait(&ended) == 0;
  const int is_ok = !has_failed;
  has_failed = 0;
  return is_ok;
}
static void maybe_leave(u64 odds) {
  if (!must_leave || mix(requests + life) % odds) return;
  const u64 way = mix(life) % 3;
  note("leaving %lu", way);
  if (way == 0) exit(0);
  if (way == 1) landfall_checkpoints_free(checkpoints);
  note("left %d", (int)landfall_close(node));
  await();
  sleep(1);
  note("closed");
  _exit(0);
}
static void on_signal(int number) { must_leave = number; }

static void send_to(const landfall_channel* channel, char kind, u64 to, u64 tag, u64 count) {
  request* send = begin(kind, to, tag, count);
  const landfall_post_options options = {sizeof options, .priority = (int)(mix(send->id) % 3)};
  fill(send->words, count, send->id);
  if (plant == 3 && count > 1 && mix(send->id) % 500 == 0) send->words[count - 1] ^= 1;
  landfall_send(channel, to, tag, send->words, count * 8, on_done, send, &options);
}

static void exchange(const landfall_store* store, u64 seat, u64 seed) {
  const landfall_channel* channel = landfall_view_channel(view, 0);
  const landfall_rank* members = landfall_view_members(view);
  const u64 size = landfall_view_size(view), from_seat = (seat + size - seed % size) % size;
  const u64 to = members[(seat + seed) % size], from = members[from_seat], deep = setting("DEEP");
  for (u64 n = 0; n < 8 + (seat < 2 ? deep : 0); ++n)
    send_to(channel, 's', to, n % 3, n < 8 ? words_for(seed + n + self) : 512);
  for (u64 n = 0; n < 8 + (from_seat < 2 ? deep : 0); ++n) {
    request* receive = begin('r', from, n % 3, n < 8 ? words_for(seed + n + from) : 512);
    landfall_receive(channel, landfall_only(from), n % 3, receive->words, receive->count * 8,
                     on_done, receive, NULL);
  }
  for (u64 n = 0; n < 3; ++n) send_to(landfall_node_channel(node), 'n', to, 9, words_for(requests));
  request* block = begin('p', self, seed, words_for(seed + self));
  fill(block->words, block->count, seed + self);
  landfall_store_publish(store, seed, block->words, block->count * 8, on_done, block);
  const u64 root = members[mix(seed) % size];
  for (int n = 0; n < 2; ++n) {
    const landfall_block_name name = {n ? root : from, seed};
    request* get = begin('g', name.owner, seed, 0);
    get->wanted = seed + name.owner;
    landfall_store_get(store, &name, 1, on_block, get, NULL);
  }
  landfall_collectives* all = landfall_view_collectives(view);
  request* sum = begin('a', 0, seed, words_for(seed));
  fill(sum->words, sum->count, seed + self);
  for (u64 i = 0; i < size; ++i) sum->wanted += seed + members[i];
  landfall_allreduce(all, sum->words, sum->count, landfall_uint64, landfall_sum, on_done, sum);
  request* cast = begin('m', root, seed, words_for(seed + 7));
  cast->wanted = seed;
  if (root != self) {
    landfall_receive_multicast(all, root, landfall_any(), 1, cast->words, cast->count * 8, on_done,
                               cast, NULL);
    return;
  }
  fill(cast->words, cast->count, seed);
  landfall_multicast(all, landfall_any(), 1, cast->words, cast->count * 8, on_done, cast, NULL);
}

/// A later save has a higher name.
static int save(const landfall_part* mine, u64 count) {
  static landfall_saved_block blocks[2048];
  static const char padding[4096];
  const u64 name = setting("RUN") << 48 | landfall_view_number(view) << 32 | ++step;
  u64 total = 0;
  for (u64 i = 0; i < count; ++i) total += words_for(mix(name) + mine[i]);
  request* made = begin('k', 0, name, total);
  u64* next = made->words;
  for (u64 i = 0; i < count; next += blocks[i++].size / 8) {
    blocks[i] = (landfall_saved_block){mine[i], 0, next, 8 * words_for(mix(name) + mine[i])};
    fill(next, blocks[i].size / 8, mix(name) + mine[i]);
  }
  if (checkpoints) {
    landfall_checkpoints_save(checkpoints, name, blocks, count, on_done, made);
  } else {
    landfall_view_commit(view, (landfall_commit){name, padding, setting("NOTE")}, on_done, made);
  }
  if (must_leave) usleep(mix(name + life) % 20000);
  maybe_leave(2);
  return await();
}

static void work(const landfall_store* store) {
  static landfall_rank owners[2048];
  static landfall_part mine[2048];
  u64 count = 0, seat = 0;
  while (landfall_view_members(view)[seat] != self) ++seat;
  landfall_deal_parts(view, owners, part_count);
  for (u64 part = 0; checkpoints && part < part_count; ++part) {
    if (owners[part] == self) mine[count++] = part;
  }
  if (checkpoints) {
    request* restore = begin('l', 0, 0, 0);
    restore->wanted = count;
    landfall_checkpoints_restore(checkpoints, view, mine, count, on_restored, restore);
  }
  maybe_leave(4);
  while (self == 0 && landfall_view_number(view) == 1 && step < setting("LONG_LOG")) save(mine, 0);
  for (u64 round = 1; await(); ++round) {
    const u64 seed = mix(landfall_view_number(view) << 32 | round);
    exchange(store, seat, seed);
    maybe_leave(4);
    landfall_barrier(landfall_view_collectives(view), on_done, begin('b', 0, seed, 0));
    if (!await()) return;
    landfall_barrier(landfall_view_collectives(view), on_done, begin('b', 0, seed + 1, 0));
    step = setting("LONG_LOG") + round;
    if (!await() || !save(mine, count)) return;
    landfall_store_withdraw(store, seed);
    maybe_leave(4);
    usleep(setting("REST_US"));
  }
}

int main(void) {
  char name[32];
  life = setting("LIFE"), plant = setting("PLANT"), part_count = setting("PARTS");
  tile_words = setting("TILE") / 8 + 1;
  snprintf(name, sizeof name, "life-%lu", life);
  record = open(name, O_WRONLY | O_CREAT | O_APPEND, 0600);
  signal(SIGUSR1, on_signal);
  sem_init(&ended, 0, 0);
  landfall_pool_create(1, landfall_normal, &queue);  // One worker keeps the completions' order.
  if (landfall_join(NULL, queue, &node)) return note("unjoined %.300s", landfall_last_error()), 3;
  const landfall_channel* channel = landfall_node_channel(node);
  self = landfall_own_rank(channel);
  note("joined %lu %lu", self, setting("RUN"));
  if (life % 2) landfall_pool_cooperate(queue, node);
  landfall_subscribe(channel, 9, NULL, on_message, NULL, NULL, NULL);
  const landfall_checkpoint_options options = {sizeof options, getenv("FOLDER"), "record"};
  if (part_count) landfall_checkpoints_create(channel, &options, &checkpoints);
  for (;;) {
    landfall_next_view(node, on_view, begin('v', 0, 0, 0));
    const int has_view = await();
    maybe_leave(has_view ? 4 : 1);
    landfall_store* store = NULL;
    if (!has_view || landfall_store_create(landfall_view_channel(view, 1), NULL, &store)) continue;
    work(store);
    landfall_store_free(store);
    maybe_leave(4);
  }
}
