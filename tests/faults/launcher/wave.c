// A wave stencil in C99 on Landfall's C interface, written from the manual alone. It has its own
// workers, halo exchange, collectives, the store, views and checkpoints. Its digests are the same
// on any number of ranks. Settings come from WAVE_* variables: see main.
#define _GNU_SOURCE
#include <dirent.h>
#include <inttypes.h>
#include <landfall/landfall.h>
#include <malloc.h>
#include <math.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static long P, R, W, STEPS, SAVE, NAP, IDLE, BREAK, HEED;
static landfall_rank me;
static landfall_node* node;
static landfall_queue* queue;
static long setting(const char* name, long usual) {
  return getenv(name) ? atol(getenv(name)) : usual;
}
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}
static void say(const char* format, ...) {
  char line[1500];
  va_list list;
  if (getenv("WAVE_QUIET") && strchr("su", format[0]))
    return;  // Nothing about steps, saves or use.
  va_start(list, format);
  vsnprintf(line, sizeof line, format, list);
  va_end(list);
  printf("%.2f pid %d %s\n", now(), getpid(), line);
  fflush(stdout);
}
#define MUST(call)                                              \
  do {                                                          \
    if (call) {                                                 \
      say("BUG refused: %s: %s", #call, landfall_last_error()); \
      _exit(70);                                                \
    }                                                           \
  } while (0)

// The scheduler.
enum { workers = 2 };
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static landfall_job *head, *tail;
static int stopping;
static struct worker {
  pthread_t thread;
  sem_t bell;
  landfall_idle_wait* wait;
  int asleep;
} crew[workers];
static void wake(size_t count) {
  for (int i = 0; i < workers && count; i++) {
    pthread_mutex_lock(&lock);
    int how = crew[i].asleep;
    crew[i].asleep = 0;
    pthread_mutex_unlock(&lock);
    if (how == 1) sem_post(&crew[i].bell), count--;
    if (how == 2 && landfall_idle_wake(crew[i].wait)) count--;
  }
}
static void push(void* unused, landfall_job* job, size_t count) {
  landfall_job* last = job;
  size_t seen = 1;
  while (landfall_job_next(last)) last = landfall_job_next(last), seen++;
  if (seen != count) say("BUG push of %zu jobs has %zu", count, seen);
  pthread_mutex_lock(&lock);
  if (head)
    landfall_job_set_next(tail, job);
  else
    head = job;
  tail = last;
  pthread_mutex_unlock(&lock);
  wake(count);
}
static void* serve(void* self) {
  struct worker* w = self;
  for (;;) {
    pthread_mutex_lock(&lock);
    landfall_job* job = head;
    int how = 0, stop = stopping;
    if (job)
      head = landfall_job_next(job);
    else if (!stop)
      how = w->asleep = w->wait ? 2 : 1;
    pthread_mutex_unlock(&lock);
    if (job)
      landfall_job_run(job);
    else if (stop)
      return NULL;
    else if (how == 2)
      landfall_idle_sleep(w->wait);
    else
      while (sem_wait(&w->bell)) {
      }
  }
}

// A group of operations that the main thread waits for.
typedef struct {
  sem_t done;
  int posted;
  landfall_code code;
  char message[600];
} group;
static void begin(group* g) {
  memset(g, 0, sizeof *g);
  sem_init(&g->done, 0, 0);
}
static void* in(group* g) {
  g->posted++;
  return g;
}
static void landed(void* context, const landfall_completion* done) {
  group* g = context;
  pthread_mutex_lock(&lock);
  if (done->code && (!g->code || (landfall_calls_for_next_view(g->code) &&
                                  !landfall_calls_for_next_view(done->code))))
    g->code = done->code, snprintf(g->message, sizeof g->message, "%s", done->message);
  pthread_mutex_unlock(&lock);
  sem_post(&g->done);
}
static landfall_code await(group* g, const char* what) {
  for (int waited = 0; g->posted;) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    t.tv_sec++;
    if (!sem_clockwait(&g->done, CLOCK_MONOTONIC, &t))
      g->posted--;
    else if (++waited % 12 == 0)
      say("SLOW %s has waited %d s for %d", what, waited, g->posted);
  }
  if (g->code) say("failed %s: %s: %s", what, landfall_code_name(g->code), g->message);
  return g->code;
}

typedef struct {
  double *u, *old, *up, *down, peak;
  uint64_t hash;
  long index, step;
  group* g;
} part;
static uint64_t stir(uint64_t h, uint64_t x) {
  h = (h ^ x) * 0x9e3779b97f4a7c15u;
  return h ^ h >> 29;
}
static void advance(void* context) {
  part* p = context;
  uint64_t hash = p->index;
  p->peak = 0;
  for (long y = 0; y < R; y++) {
    const double *row = p->u + y * W, *a = y ? row - W : p->up, *b = y + 1 < R ? row + W : p->down;
    double* out = p->old + y * W;
    for (long x = 0; x < W; x++) {
      double v =
          1.999 * row[x] - 0.9995 * out[x] +
          0.2 * (a[x] + b[x] + row[x ? x - 1 : W - 1] + row[x + 1 < W ? x + 1 : 0] - 4 * row[x]);
      uint64_t bits;
      out[x] = v, memcpy(&bits, &v, 8), hash = hash * 31 + bits;
      if (fabs(v) > p->peak) p->peak = fabs(v);
    }
  }
  double* swap = p->u;
  p->u = p->old, p->old = swap, p->hash = stir(hash, p->step);
  sem_post(&p->g->done);
}
typedef struct {
  group g;
  part* parts;
  landfall_restored_state state;
  uint64_t step, digest;
  size_t count;
} restoring;
static void restored(void* context, const landfall_completion* done, const landfall_restored* got) {
  restoring* r = context;
  if (!done->code) {
    if (got->has_fallen_back) say("fell back");
    r->state = got->state, r->step = got->step, r->count = got->count;
    for (size_t i = 0; i < got->count; i++) {
      landfall_restored_block* b = &got->blocks[i];
      void* to = b->part == P ? (void*)&r->digest
                 : b->key     ? r->parts[b->part].old
                              : r->parts[b->part].u;
      if (!to || b->bytes.size != (b->part == P ? 8u : R * W * 8))
        say("BUG restored part %u with %zu bytes", b->part, b->bytes.size);
      else
        memcpy(to, b->bytes.data, b->bytes.size);
      landfall_unpin(&b->bytes);
    }
  }
  landed(&r->g, done);
}
static void report(const char* when) {
  long pages = 0, fds = 0, threads = 0;
  FILE* f = fopen("/proc/self/statm", "r");
  if (fscanf(f, "%*d %ld", &pages) != 1) pages = 0;
  fclose(f);
  DIR* d = opendir("/proc/self/fd");
  while (readdir(d)) fds++;
  closedir(d), d = opendir("/proc/self/task");
  while (readdir(d)) threads++;
  closedir(d);
  struct mallinfo2 m = mallinfo2();
  say("use %s rss_kb %ld heap_kb %zu fds %ld threads %ld", when, pages * 4,
      (m.uordblks + m.hblkhd) / 1024, fds - 3, threads - 2);
}

// This rank's share of the work in one view.
typedef struct {
  landfall_view* view;
  landfall_checkpoints* checkpoints;
  landfall_rank* owner;
  part* parts;
  uint64_t digest, notices;
} share;
#define EACH_PART(s, p)                               \
  for (part* p = (s)->parts; p < (s)->parts + P; p++) \
    if (p->u)

static landfall_code take_step(share* s, long step) {
  const landfall_channel* channel = landfall_view_channel(s->view, 0);
  landfall_collectives* all = landfall_view_collectives(s->view);
  group g;
  begin(&g);
  EACH_PART(s, p) {
    long a = (p->index + P - 1) % P, b = (p->index + 1) % P;
    landfall_rank above = s->owner[a], below = s->owner[b];
    p->up = malloc(W * 8), p->down = malloc(W * 8);
    MUST(landfall_receive(channel, landfall_only(above), 2 * p->index, p->up, W * 8, landed, in(&g),
                          NULL));
    MUST(landfall_receive(channel, landfall_only(below), 2 * p->index + 1, p->down, W * 8, landed,
                          in(&g), NULL));
    MUST(landfall_send(channel, below, 2 * b, p->u + (R - 1) * W, W * 8, landed, in(&g), NULL));
    MUST(landfall_send(channel, above, 2 * a + 1, p->u, W * 8, landed, in(&g), NULL));
  }
  landfall_code code = await(&g, "halo");
  if (!code) {
    EACH_PART(s, p) {
      p->g = &g, p->step = step, in(&g);
      MUST(landfall_submit(queue, advance, p));
    }
    await(&g, "tasks");
  }
  EACH_PART(s, p) { free(p->up), free(p->down); }
  if (code) return code;
  uint64_t sum = 0;
  double peak = 0;
  EACH_PART(s, p) { sum += p->hash, peak = fmax(peak, p->peak); }
  MUST(landfall_allreduce(all, &sum, 1, landfall_uint64, landfall_sum, landed, in(&g)));
  MUST(landfall_allreduce(all, &peak, 1, landfall_double, landfall_max, landed, in(&g)));
  s->notices = HEED && landfall_view_notice(s->view);
  if (HEED)
    MUST(landfall_allreduce(all, &s->notices, 1, landfall_uint64, landfall_sum, landed, in(&g)));
  code = await(&g, "allreduce");
  if (HEED && !code && s->parts[0].u) say("took %ld", step);
  s->digest = stir(s->digest, sum);
  EACH_PART(s, p) { p->u[step % (R * W)] += 1 / (1 + peak); }
  return code;
}

// The running digest is part P, which one member saves and all restore.
static landfall_code save(share* s, long step) {
  landfall_saved_block* blocks = calloc(2 * P + 1, sizeof *blocks);
  size_t count = 0;
  say("step %ld digest %016" PRIx64, step, s->digest);
  EACH_PART(s, p) {
    blocks[count++] = (landfall_saved_block){p->index, 0, p->u, R * W * 8};
    blocks[count++] = (landfall_saved_block){p->index, 1, p->old, R * W * 8};
  }
  if (landfall_view_members(s->view)[0] == me)
    blocks[count++] = (landfall_saved_block){P, 0, &s->digest, 8};
  group g;
  begin(&g);
  MUST(landfall_checkpoints_save(s->checkpoints, step, blocks, count, landed, in(&g)));
  free(blocks);
  landfall_code code = await(&g, "save");
  if (!code) say("saved %ld", step);
  if (!code && step % (SAVE * 10) == 0) report("step");
  return code == landfall_save_skipped ? landfall_ok : code;
}

static landfall_code restore(share* s, restoring* r) {
  landfall_part* mine = calloc(P + 1, sizeof *mine);
  size_t count = 0;
  EACH_PART(s, p) { mine[count++] = p->index; }
  mine[count] = P;
  begin(&r->g), in(&r->g);
  MUST(landfall_checkpoints_restore(s->checkpoints, s->view, mine, count + 1, restored, r));
  landfall_code code = await(&r->g, "restore");
  free(mine);
  if (code) return code;
  say("restored state %d step %" PRIu64 " digest %016" PRIx64, r->state, r->step, r->digest);
  if (r->state == landfall_restored_saved && r->count != 2 * count + 1)
    say("BUG restored %zu blocks", r->count);
  s->digest = r->digest;
  return code;
}

// It stands for a task. A file `slow` in the host's TMPDIR, or `slow-RANK` here, triples it.
static void nap(void) {
  char of_host[4096], of_rank[32];
  snprintf(of_host, sizeof of_host, "%s/slow", getenv("TMPDIR") ? getenv("TMPDIR") : ".");
  snprintf(of_rank, sizeof of_rank, "slow-%u", me);
  const double began = now();
  usleep(access(of_host, F_OK) && access(of_rank, F_OK) ? NAP : 3 * NAP);
  landfall_note_work(node, NAP * 1000, (now() - began) * 1e9, "nap");
}

static landfall_code solve(share* s) {
  restoring r = {.parts = s->parts};
  landfall_code code = restore(s, &r);
  if (code || r.state == landfall_restored_finished) return code;
  for (long step = r.step + 1; step <= STEPS; step++) {
    if (BREAK) return landfall_revoked;
    if ((code = take_step(s, step))) return code;
    if ((step % SAVE == 0 || s->notices) && (code = save(s, step))) return code;
    if (NAP && (!HEED || access("hurry", F_OK))) nap();
  }
  say("RESULT %016" PRIx64, s->digest);
  group g;
  begin(&g);
  MUST(landfall_checkpoints_finish(s->checkpoints, landed, in(&g)));
  if (!(code = await(&g, "finish"))) say("finished");
  return code;
}

static landfall_code work(landfall_view* view, landfall_checkpoints* checkpoints) {
  share s = {view, checkpoints, calloc(P, sizeof(landfall_rank)), calloc(P, sizeof(part)), 0, 0};
  MUST(landfall_deal_parts(view, s.owner, P));
  for (long i = 0; i < P; i++) {
    if (s.owner[i] != me) continue;
    part* p = &s.parts[i];
    p->index = i, p->u = malloc(R * W * 8), p->old = malloc(R * W * 8);
    for (long k = 0; k < R * W; k++) p->u[k] = p->old[k] = (stir(i + 1, k) % 2001) / 1000.0 - 1;
  }
  landfall_store* store;
  MUST(landfall_store_create(landfall_view_channel(view, 1), NULL, &store));
  landfall_code code = solve(&s);
  landfall_store_free(store);
  EACH_PART(&s, p) { free(p->u), free(p->old); }
  free(s.owner), free(s.parts);
  return code;
}

static landfall_view* next;
static void viewed(void* context, const landfall_completion* done, landfall_view* view) {
  next = view, landed(context, done);
}
int main(void) {
  P = setting("WAVE_PARTS", 12), R = setting("WAVE_ROWS", 32), W = setting("WAVE_WIDTH", 2048);
  STEPS = setting("WAVE_STEPS", 200), SAVE = setting("WAVE_SAVE", 10);
  NAP = setting("WAVE_NAP_US", 0), IDLE = setting("WAVE_IDLE", 0), BREAK = setting("WAVE_BREAK", 0);
  HEED =
      setting("WAVE_HEED", 0);  // It saves when it has a notice, and naps until there is `hurry`.
  MUST(landfall_queue_create(push, NULL, &queue));
  for (int i = 0; i < workers; i++)
    sem_init(&crew[i].bell, 0, 0), pthread_create(&crew[i].thread, NULL, serve, &crew[i]);
  say("starting");
  while (access("hold-join", F_OK) == 0) usleep(10000);
  if (landfall_join(NULL, queue, &node)) return say("join failed: %s", landfall_last_error()), 3;
  if (access("hold-view", F_OK) == 0) say("held before its first view");
  while (access("hold-view", F_OK) == 0) usleep(10000);
  me = landfall_own_rank(landfall_node_channel(node));
  for (int i = 0; IDLE && i < workers; i++) {
    landfall_idle_wait* wait;
    MUST(landfall_idle_wait_create(node, &wait));
    pthread_mutex_lock(&lock), crew[i].wait = wait, pthread_mutex_unlock(&lock);
  }
  landfall_checkpoints* checkpoints;
  landfall_checkpoint_options where = {
      .struct_size = sizeof where, .folder = getenv("WAVE_FOLDER"), .subject = "wave"};
  where.folder_every_ms = setting("WAVE_FOLDER_EVERY_MS", 0);
  MUST(landfall_checkpoints_create(landfall_node_channel(node), &where, &checkpoints));
  landfall_code code;
  int tries = 0;
  do {
    do {
      group g;
      begin(&g);
      MUST(landfall_next_view(node, viewed, in(&g)));
      code = await(&g, "next_view");
    } while (code == landfall_no_keeper && tries-- > 0);
    if (code) break;
    tries = 10;
    char text[400] = "";
    for (size_t i = 0; i < landfall_view_size(next) && i < 20; i++) {
      landfall_rank m = landfall_view_members(next)[i];
      sprintf(text + strlen(text), " %u.%u@%u", m, landfall_view_generation_of(next, m),
              landfall_view_host_of(next, m));
    }
    say("view %" PRIu64 " members%s", landfall_view_number(next), text);
    report("view");
    code = work(next, checkpoints);
    landfall_view_free(next);
  } while (landfall_calls_for_next_view(code) || code == landfall_no_keeper);
  usleep(setting("WAVE_LINGER_US", 0));
  landfall_checkpoints_free(checkpoints);
  if (landfall_close(node)) say("BUG close: %s", landfall_last_error());
  landfall_node_free(node);
  pthread_mutex_lock(&lock), stopping = 1, pthread_mutex_unlock(&lock);
  wake(99);
  for (int i = 0; i < workers; i++)
    pthread_join(crew[i].thread, NULL), landfall_idle_wait_free(crew[i].wait);
  landfall_queue_free(queue);
  say("ending with %s", landfall_code_name(code));
  return code ? 4 : 0;
}
