// A C program whose scheduler is its main thread. It wants its callbacks in order, and uses the
// recovery loop.
#define _GNU_SOURCE
#include <landfall/landfall.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t has_jobs = PTHREAD_COND_INITIALIZER;
static landfall_job *first, *last;
static landfall_node* node;

static void push(void* context, landfall_job* jobs, size_t count) {
  pthread_mutex_lock(&mutex);
  if (first)
    landfall_job_set_next(last, jobs);
  else
    first = jobs;
  for (last = jobs; --count > 0;) last = landfall_job_next(last);
  pthread_cond_signal(&has_jobs);
  pthread_mutex_unlock(&mutex);
}
static void run_one_job(void) {
  pthread_mutex_lock(&mutex);
  while (!first) pthread_cond_wait(&has_jobs, &mutex);
  landfall_job* job = first;
  first = job == last ? NULL : landfall_job_next(job);
  pthread_mutex_unlock(&mutex);
  landfall_job_run(job);
}
static void note(void* code, const landfall_completion* done) { *(int*)code = done->code; }
static void ignore(void* context, const landfall_completion* done) {}

static landfall_code work(void* context, const landfall_view* view) {
  static char word;  // For a message that may come at any time. It ends with the view.
  const landfall_channel* channel = landfall_view_channel(view, 0);
  landfall_receive(channel, landfall_only(0), 1, &word, 1, ignore, NULL, NULL);
  for (int step = 0; step < 20; ++step) {
    if (step == 10 && landfall_own_rank(channel) == 2 && landfall_generation(node) == 0)
      raise(SIGKILL);
    int code = -1;
    landfall_barrier(landfall_view_collectives(view), note, &code);
    while (code < 0) run_one_job();
    if (code != landfall_ok) return code;
  }
  return landfall_ok;
}

static void give_up(int signal) {
  static const char line[] =
      "BUG 25 s after one crash, landfall_run_in_views has not called the work again\n";
  _exit(write(1, line, sizeof line - 1) < 0);
}

int main(void) {
  landfall_queue *own, *queue;
  landfall_queue_create(push, NULL, &own);
  queue = own;
  if (getenv("CONTROL")[0] != '1') landfall_ordered_queue_create(own, &queue);
  if (landfall_join(NULL, queue, &node)) return printf("ERROR %s\n", landfall_last_error());
  signal(SIGALRM, give_up);
  if (landfall_generation(node) == 0) alarm(25);
  const landfall_code code = landfall_run_in_views(node, work, NULL, NULL);
  if (code == landfall_ok)
    puts("HOLDS the job went on after the crash");
  else
    printf("ERROR %s\n", landfall_last_error());
  fflush(stdout);
  if (landfall_close(node)) puts("close has an error");
  _exit(0);
}
