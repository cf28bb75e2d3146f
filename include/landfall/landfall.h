#pragma once

// The C interface. Each function means what its C++ namesake means.
//
// A function that returns `landfall_code` has done nothing, and will run no callback, unless it
// returns `landfall_ok` or its own comment says otherwise; `landfall_last_error` has the cause.
// Pointers that a callback is given last until it returns. Option structs begin with their own
// size, so that source written for an older header keeps working, and a zero field means "the
// default". A null pointer to one means all defaults.
//
// A program with a newer header is refused only if it sets a field that the library lacks.
// Otherwise a call is refused only for a null pointer, an unreadable option struct, a failed join,
// a lack of memory, or the budget of `landfall_send_copy`. Every other error arrives in the
// completion. If a collective is refused, the other members wait: post it again, or revoke the
// channel.
//
// No exception leaves the library, and a callback may not `longjmp`. On a pool's worker it may call
// `exit`, and an `atexit` handler may then free the node and the pool. Free a handler's context in
// its `ended` callback.

// NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size): this is C

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "landfall/api.h"
#include "landfall/error_codes.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef uint32_t landfall_rank;
typedef uint64_t landfall_tag;
typedef uint64_t landfall_operation;

typedef struct landfall_queue landfall_queue;
typedef struct landfall_job landfall_job;
typedef struct landfall_node landfall_node;
typedef struct landfall_channel landfall_channel;
typedef struct landfall_set landfall_set;
typedef struct landfall_collectives landfall_collectives;
typedef struct landfall_store landfall_store;
typedef struct landfall_view landfall_view;
typedef struct landfall_checkpoints landfall_checkpoints;

// Errors and completions ------------------------------------------------------------------------

/// landfall_ok (0), landfall_peer_lost, and so on.
typedef enum landfall_code {
#define LANDFALL_ENUMERATOR(name, meaning) landfall_##name,
  LANDFALL_ERROR_CODES(LANDFALL_ENUMERATOR)
#undef LANDFALL_ENUMERATOR
} landfall_code;

LANDFALL_API const char* landfall_code_name(landfall_code code);
LANDFALL_API const char* landfall_code_meaning(landfall_code code);
/// Why this thread's latest failed call failed.
LANDFALL_API const char* landfall_last_error(void);

typedef enum landfall_delivery {
  landfall_delivered,
  landfall_not_delivered,
  landfall_delivery_unknown,
} landfall_delivery;

typedef struct landfall_completion {
  landfall_code code;
  landfall_delivery delivery;
  landfall_rank peer;
  landfall_tag tag;
  uint64_t size;
  int64_t ready_at_ns;  ///< On CLOCK_MONOTONIC.
  const char* message;  ///< Empty on success.
  uint32_t header;      ///< What the sender gave in its options.
} landfall_completion;

/// May be null wherever it is asked for.
typedef void (*landfall_callback)(void* context, const landfall_completion* done);
typedef void (*landfall_task)(void* context);

// Ready queues ----------------------------------------------------------------------------------

typedef enum landfall_worker_class { landfall_background, landfall_normal } landfall_worker_class;

/// Takes `count` jobs, linked oldest first. It hands them to workers and returns without waiting.
typedef void (*landfall_push)(void* context, landfall_job* first, size_t count);
/// How many tasks wait for each busy worker. It is called often, on any thread, and takes no lock.
typedef size_t (*landfall_backlog)(void* context);

LANDFALL_API landfall_code landfall_pool_create(unsigned workers, landfall_worker_class priority,
                                                landfall_queue** queue);
/// The host scheduler's own queue.
LANDFALL_API landfall_code landfall_queue_create(landfall_push push, void* context,
                                                 landfall_queue** queue);
/// The same for one that reports its backlog. Under one, records cost less CPU and wait up to 1 ms.
LANDFALL_API landfall_code landfall_queue_create_with_backlog(landfall_push push,
                                                              landfall_backlog backlog,
                                                              unsigned workers, void* context,
                                                              landfall_queue** queue);
/// Runs callbacks one at a time and in completion order, on `workers`.
LANDFALL_API landfall_code landfall_ordered_queue_create(landfall_queue* workers,
                                                         landfall_queue** queue);
LANDFALL_API landfall_code landfall_submit(landfall_queue* queue, landfall_task task,
                                           void* context);
/// Free the nodes, channels and collectives that use the queue first.
LANDFALL_API void landfall_queue_free(landfall_queue* queue);
LANDFALL_API landfall_code landfall_lower_this_thread(void);

/// Runs the callback and frees the job, so read its link first. Run each job exactly once.
LANDFALL_API void landfall_job_run(landfall_job* job);
/// The link belongs to whoever holds the job, so a queue of jobs needs no memory of its own.
LANDFALL_API landfall_job* landfall_job_next(const landfall_job* job);
LANDFALL_API void landfall_job_set_next(landfall_job* job, landfall_job* next);

// Sets of ranks ---------------------------------------------------------------------------------

/// Made by one of the three functions below.
typedef struct landfall_ranks {
  enum { landfall_ranks_one, landfall_ranks_any, landfall_ranks_set } kind;
  landfall_rank rank;
  const landfall_set* set;
} landfall_ranks;

LANDFALL_API landfall_ranks landfall_only(landfall_rank rank);
LANDFALL_API landfall_ranks landfall_any(void);
LANDFALL_API landfall_ranks landfall_among(const landfall_set* set);

LANDFALL_API landfall_code landfall_set_create(const landfall_rank* ranks, size_t count,
                                               landfall_set** set);
/// Pending operations keep what they need of it.
LANDFALL_API void landfall_set_free(landfall_set* set);

// Joining and leaving ---------------------------------------------------------------------------

typedef enum landfall_log_level {
  landfall_log_debug = 1,
  landfall_log_info,
  landfall_log_warning,
  landfall_log_error,
} landfall_log_level;

typedef void (*landfall_log_sink)(void* context, landfall_log_level level, const char* line);
/// As MPI_Allgather: fills `all` with each rank's `each_bytes`, in rank order. Returns 0 on
/// success.
typedef int (*landfall_exchange)(void* context, const void* mine, void* all, size_t each_bytes);

/// A field that is set overrides the environment.
typedef struct landfall_options {
  size_t struct_size;
  bool ignore_environment;
  landfall_rank rank;  ///< Read only if `size` is set.
  landfall_rank size;
  landfall_exchange exchange;
  void* exchange_context;
  const char* job_dir;
  const char* hosts_file;
  const char* host_list;
  const char* secret_file;
  const char* interface_name;
  uint16_t first_port;
  uint16_t last_port;
  uint32_t join_timeout_ms;
  uint32_t peer_timeout_ms;
  uint32_t warn_after_ms;
  uint64_t early_budget_bytes;
  uint64_t copy_budget_bytes;
  uint32_t eager_bytes;
  uint32_t max_sockets;
  uint32_t progress_threads;
  landfall_log_level log_level;
  const unsigned* progress_cores;
  size_t progress_core_count;
  landfall_log_sink log_sink;
  void* log_context;
  const char* job_id;
  bool restarted;
  const char* stage;
  bool trace;
  const char* metrics;
  const char* keeper;
  bool spare;
  uint32_t reserved_cores;
  const char* program;
} landfall_options;

/// The calling thread's cores, less the reserved ones: the first `capacity` go to `cores`, and
/// their number to `count`. Start one worker for each. Joining keeps a pool's workers on them.
LANDFALL_API landfall_code landfall_worker_cores(const landfall_options* options, unsigned* cores,
                                                 size_t capacity, size_t* count);
LANDFALL_API landfall_code landfall_join(const landfall_options* options, landfall_queue* queue,
                                         landfall_node** node);
LANDFALL_API uint32_t landfall_generation(const landfall_node* node);
/// As `Node::note_work`: a task that should have taken so long has ended. `label` may be null.
LANDFALL_API void landfall_note_work(const landfall_node* node, int64_t expected_ns,
                                     int64_t spent_ns, const char* label);
LANDFALL_API landfall_code landfall_drain(const landfall_node* node, landfall_callback callback,
                                          void* context);
/// Closes the node, whatever it returns. An error is the first failure among the sends and receives
/// that had no callback, unless a drain or an earlier close has reported it. If the program drops
/// the result, that failure stays unheard, and the process cannot end with status 0.
LANDFALL_API landfall_code landfall_close(const landfall_node* node);
// The macro makes that call in two halves. A compiler leaves out a pure call whose result is
// unused, even when it does not optimize, so the second half runs only if the program uses the
// result.
LANDFALL_API const landfall_node* landfall_close_unheard(const landfall_node* node);
LANDFALL_API __attribute__((__pure__, __nothrow__)) landfall_code landfall_hear_close(
    const landfall_node* node);
#define landfall_close(node) landfall_hear_close(landfall_close_unheard(node))
/// Closes the node if it is open. Callbacks that are still queued must not use it afterwards.
/// It ends the process if `landfall_close` would return an error now.
LANDFALL_API void landfall_node_free(landfall_node* node);

// Idle workers ----------------------------------------------------------------------------------

/// Where one idle worker sleeps on a node's sockets, in place of a semaphore. It is optional.
typedef struct landfall_idle_wait landfall_idle_wait;

LANDFALL_API landfall_code landfall_idle_wait_create(const landfall_node* node,
                                                     landfall_idle_wait** wait);
/// Returns after `landfall_idle_wake`. Meanwhile it may call the queue's push function.
LANDFALL_API void landfall_idle_sleep(landfall_idle_wait* wait);
/// False if the sleeper is busy with the sockets: then wake another worker too.
LANDFALL_API bool landfall_idle_wake(landfall_idle_wait* wait);
/// Before or after its node, but not while a thread uses it.
LANDFALL_API void landfall_idle_wait_free(landfall_idle_wait* wait);
/// Has the idle workers of a queue from `landfall_pool_create` sleep on the node's sockets.
LANDFALL_API landfall_code landfall_pool_cooperate(landfall_queue* pool, const landfall_node* node);

// Channels --------------------------------------------------------------------------------------

/// Channel 0, which belongs to the node.
LANDFALL_API const landfall_channel* landfall_node_channel(const landfall_node* node);
/// Another tag space of the node that `sibling` belongs to.
LANDFALL_API landfall_code landfall_channel_create(const landfall_channel* sibling, uint32_t id,
                                                   landfall_channel** channel);
/// Pending operations carry on.
LANDFALL_API void landfall_channel_free(landfall_channel* channel);
LANDFALL_API landfall_rank landfall_own_rank(const landfall_channel* channel);
LANDFALL_API landfall_rank landfall_size(const landfall_channel* channel);
LANDFALL_API landfall_code landfall_revoke(const landfall_channel* channel, const char* reason);

/// The largest message on an urgent channel.
#define LANDFALL_MAX_URGENT_BYTES 32768
/// Lets the channel's messages pass the node's other traffic. Call it at both ends. It is refused
/// if the two threads that the first call starts cannot be had.
LANDFALL_API landfall_code landfall_make_urgent(const landfall_channel* channel);

/// Makes the node's later drains wait until it is released.
typedef struct landfall_drain_hold landfall_drain_hold;

LANDFALL_API landfall_code landfall_hold_drains(const landfall_channel* channel,
                                                landfall_drain_hold** hold);
/// Frees the hold, before or after its node is freed.
LANDFALL_API void landfall_drain_hold_release(landfall_drain_hold* hold);

// Sending and receiving -------------------------------------------------------------------------

typedef struct landfall_post_options {
  size_t struct_size;
  int32_t priority;
  const char* label;
  landfall_operation* operation;  ///< Out, before the callback: its name for `landfall_cancel`.
  uint32_t header;                ///< For a send: any value, which its receiver sees.
  /// After a success, the callback runs on the thread that serves the network. It must be short and
  /// must not block. It may post, but not close or free the node, nor call `exit`.
  bool at_once;
} landfall_post_options;

typedef struct landfall_const_piece {
  const void* data;
  size_t size;
} landfall_const_piece;

typedef struct landfall_piece {
  void* data;
  size_t size;
} landfall_piece;

LANDFALL_API landfall_code landfall_send(const landfall_channel* channel, landfall_rank destination,
                                         landfall_tag tag, const void* data, size_t size,
                                         landfall_callback callback, void* context,
                                         const landfall_post_options* options);
LANDFALL_API landfall_code landfall_send_gather(const landfall_channel* channel,
                                                landfall_rank destination, landfall_tag tag,
                                                const landfall_const_piece* pieces, size_t count,
                                                landfall_callback callback, void* context,
                                                const landfall_post_options* options);
/// Returns `landfall_no_room` when the copy budget is used up. It cannot be cancelled.
LANDFALL_API landfall_code landfall_send_copy(const landfall_channel* channel,
                                              landfall_rank destination, landfall_tag tag,
                                              const void* data, size_t size,
                                              landfall_callback callback, void* context,
                                              const landfall_post_options* options);
LANDFALL_API landfall_code landfall_on_room(const landfall_channel* channel, landfall_task task,
                                            void* context);
LANDFALL_API landfall_code landfall_receive(const landfall_channel* channel, landfall_ranks sources,
                                            landfall_tag tag, void* data, size_t size,
                                            landfall_callback callback, void* context,
                                            const landfall_post_options* options);
LANDFALL_API landfall_code landfall_receive_scatter(const landfall_channel* channel,
                                                    landfall_ranks sources, landfall_tag tag,
                                                    const landfall_piece* pieces, size_t count,
                                                    landfall_callback callback, void* context,
                                                    const landfall_post_options* options);
LANDFALL_API landfall_code landfall_cancel(const landfall_channel* channel,
                                           landfall_operation operation);

// Subscriptions and offers ----------------------------------------------------------------------

/// The handler owns this value. It may copy it anywhere, and must release exactly one copy.
typedef struct landfall_message {
  landfall_rank source;
  landfall_tag tag;
  void* data;
  size_t size;
  int64_t ready_at_ns;
  uint32_t header;
  uint64_t opaque[6];
} landfall_message;

/// The handler owns this value. It may copy it anywhere, and must accept or reject exactly one
/// copy.
typedef struct landfall_offer {
  landfall_rank source;
  landfall_tag tag;
  uint64_t size;
  uint32_t header;
  uint64_t opaque[8];
} landfall_offer;

typedef struct landfall_subscription_limits {
  size_t struct_size;
  uint64_t bytes;
  uint32_t messages;
} landfall_subscription_limits;

typedef void (*landfall_message_handler)(void* context, landfall_message message);
typedef void (*landfall_offer_handler)(void* context, landfall_offer offer);

/// `handler` and `ended` share `context`. `operation` may be null.
LANDFALL_API landfall_code landfall_subscribe(const landfall_channel* channel, landfall_tag tag,
                                              const landfall_subscription_limits* limits,
                                              landfall_message_handler handler,
                                              landfall_callback ended, void* context,
                                              landfall_operation* operation);
/// The same for a range of tags. Of `options`, only `operation` and `at_once` apply.
LANDFALL_API landfall_code landfall_subscribe_range(const landfall_channel* channel,
                                                    landfall_tag first_tag, landfall_tag last_tag,
                                                    const landfall_subscription_limits* limits,
                                                    landfall_message_handler handler,
                                                    landfall_callback ended, void* context,
                                                    const landfall_post_options* options);
LANDFALL_API void landfall_message_release(landfall_message* message);

LANDFALL_API landfall_code landfall_on_offer(const landfall_channel* channel,
                                             landfall_tag first_tag, landfall_tag last_tag,
                                             landfall_offer_handler handler,
                                             landfall_callback ended, void* context,
                                             landfall_operation* operation);
/// The same with `options`, of which only `operation` and `at_once` apply.
LANDFALL_API landfall_code landfall_on_offer_with(const landfall_channel* channel,
                                                  landfall_tag first_tag, landfall_tag last_tag,
                                                  landfall_offer_handler handler,
                                                  landfall_callback ended, void* context,
                                                  const landfall_post_options* options);
/// If one of these two fails, the offer is rejected.
LANDFALL_API landfall_code landfall_offer_accept(landfall_offer* offer, void* data, size_t size,
                                                 landfall_callback callback, void* context);
/// An accepted offer cannot be cancelled, so `operation` in the options is set to 0.
LANDFALL_API landfall_code landfall_offer_accept_scatter(landfall_offer* offer,
                                                         const landfall_piece* pieces, size_t count,
                                                         landfall_callback callback, void* context,
                                                         const landfall_post_options* options);
LANDFALL_API void landfall_offer_reject(landfall_offer* offer);

// Peers -----------------------------------------------------------------------------------------

typedef enum landfall_event_kind {
  landfall_event_lost,
  landfall_event_left,
  landfall_event_ready,
  landfall_event_readmitted,
  landfall_event_replaced,
} landfall_event_kind;

typedef struct landfall_peer_event {
  landfall_event_kind kind;
  landfall_rank peer;
  uint32_t generation;
  const char* cause;
} landfall_peer_event;

typedef void (*landfall_event_handler)(void* context, const landfall_peer_event* event);

/// A null handler removes the present one.
LANDFALL_API landfall_code landfall_on_peer_event(const landfall_node* node,
                                                  landfall_event_handler handler, void* context);
LANDFALL_API landfall_code landfall_watch(const landfall_node* node, landfall_ranks peers);
LANDFALL_API landfall_code landfall_readmit(const landfall_node* node, landfall_rank peer,
                                            landfall_callback callback, void* context);

// Views -----------------------------------------------------------------------------------------

/// The handler owns `view`, which is null if `done` has an error.
typedef void (*landfall_view_handler)(void* context, const landfall_completion* done,
                                      landfall_view* view);

typedef struct landfall_commit {
  uint64_t number;
  const void* note;
  size_t note_size;
} landfall_commit;
/// As a commit's number, it says that the program's work is done and its results are safe.
#define LANDFALL_FINAL_COMMIT UINT64_MAX

LANDFALL_API landfall_code landfall_next_view(const landfall_node* node,
                                              landfall_view_handler handler, void* context);
LANDFALL_API bool landfall_calls_for_next_view(landfall_code code);

/// It returns `landfall_ok` once the work is done, or else the code of the operation that failed.
/// The view lasts until it returns.
typedef landfall_code (*landfall_view_work)(void* context, const landfall_view* view);

typedef struct landfall_recovery_options {
  size_t struct_size;
  uint64_t time_for_keeper_ms;   ///< How long an outage is waited out. 0 means 90 s.
  landfall_callback on_setback;  ///< Hears of each failure that is followed by another try.
} landfall_recovery_options;

/// As `run_in_views`. It blocks, and returns the code of the failure that ended it, if any. Both
/// functions run on this thread, and get `context`.
LANDFALL_API landfall_code landfall_run_in_views(const landfall_node* node, landfall_view_work work,
                                                 void* context,
                                                 const landfall_recovery_options* options);
/// As `View::on_end`. With `at_once`, the callback needs no worker, and must be short.
LANDFALL_API landfall_code landfall_view_on_end(const landfall_view* view, bool at_once,
                                                landfall_callback callback, void* context);
/// It does not end the view. Pending operations carry on.
LANDFALL_API void landfall_view_free(landfall_view* view);

// What these return belongs to the view. For a null view or a wrong index it is 0 or null.
LANDFALL_API uint64_t landfall_view_number(const landfall_view* view);
LANDFALL_API size_t landfall_view_size(const landfall_view* view);
LANDFALL_API const landfall_rank* landfall_view_members(const landfall_view* view);
LANDFALL_API uint32_t landfall_view_generation_of(const landfall_view* view, landfall_rank member);
LANDFALL_API landfall_rank landfall_view_host_of(const landfall_view* view, landfall_rank member);
LANDFALL_API const landfall_channel* landfall_view_channel(const landfall_view* view,
                                                           unsigned index);
LANDFALL_API landfall_collectives* landfall_view_collectives(const landfall_view* view);
/// Null if nothing was committed before the view began.
LANDFALL_API const landfall_commit* landfall_view_committed(const landfall_view* view);

LANDFALL_API landfall_code landfall_view_commit(const landfall_view* view, landfall_commit commit,
                                                landfall_callback callback, void* context);

/// As `Notice`: the job is to change at its next checkpoint.
typedef struct landfall_notice {
  const landfall_rank* leaving;
  size_t leaving_count;
  const landfall_rank* coming;
  size_t coming_count;
  uint64_t deadline_ms;  ///< Since 1970, or UINT64_MAX if there is none.
} landfall_notice;

/// As `View::notice`. Null if there is none. It stays as it is, and belongs to the view.
LANDFALL_API const landfall_notice* landfall_view_notice(const landfall_view* view);
/// As `View::on_notice`. With `at_once`, the callback needs no worker, and must be short.
LANDFALL_API landfall_code landfall_view_on_notice(const landfall_view* view, bool at_once,
                                                   landfall_callback callback, void* context);
/// As `View::commit` with a notice.
LANDFALL_API landfall_code landfall_view_commit_with_notice(const landfall_view* view,
                                                            landfall_commit commit,
                                                            const landfall_notice* notice,
                                                            landfall_callback callback,
                                                            void* context);

/// It returns only if `node` is null.
LANDFALL_API landfall_code landfall_abort(const landfall_node* node, int code, const char* cause);

// Collectives -----------------------------------------------------------------------------------

typedef enum landfall_type {
  landfall_int32,
  landfall_int64,
  landfall_uint32,
  landfall_uint64,
  landfall_float,
  landfall_double,
} landfall_type;

typedef enum landfall_reduce { landfall_sum, landfall_min, landfall_max } landfall_reduce;

/// Sets `lower[i]` to the combination of `lower[i]` and `higher[i]`. It must be associative.
typedef void (*landfall_combine)(void* context, void* lower, const void* higher, size_t count);

/// The job-wide collectives, which belong to the node.
LANDFALL_API landfall_collectives* landfall_node_collectives(const landfall_node* node);
LANDFALL_API landfall_code landfall_collectives_create(const landfall_channel* channel,
                                                       landfall_ranks members,
                                                       landfall_collectives** collectives);
/// Pending operations carry on.
LANDFALL_API void landfall_collectives_free(landfall_collectives* collectives);

/// For this member's later barriers, allreduces, reduce-scatters and all-gathers. It starts at
/// 1 << 30, so that they pass routine traffic.
LANDFALL_API landfall_code landfall_collectives_set_priority(landfall_collectives* collectives,
                                                             int32_t priority);

LANDFALL_API landfall_code landfall_barrier(landfall_collectives* collectives,
                                            landfall_callback callback, void* context);
LANDFALL_API landfall_code landfall_allreduce(landfall_collectives* collectives, void* values,
                                              size_t count, landfall_type type, landfall_reduce how,
                                              landfall_callback callback, void* context);
/// `name` tells the elements' type and the operation, as "sum of complex floats" does. Members
/// whose names differ fail. `combine` and `callback` share `context`.
LANDFALL_API landfall_code landfall_allreduce_with(landfall_collectives* collectives, void* values,
                                                   size_t count, size_t element_bytes,
                                                   const char* name, landfall_combine combine,
                                                   landfall_callback callback, void* context);

/// How the calls below combine values. Set `type` and `how`, or else the others.
typedef struct landfall_combiner {
  landfall_type type;
  landfall_reduce how;
  landfall_combine combine;
  void* context;  ///< For `combine`. It must last until the operation's callback.
  size_t element_bytes;
  const char* name;  ///< As for `landfall_allreduce_with`.
  /// `combine` runs on Landfall's threads, and needs no worker. It must then only compute.
  bool at_once;
} landfall_combiner;

LANDFALL_API landfall_code landfall_allreduce_by(landfall_collectives* collectives, void* values,
                                                 size_t count, const landfall_combiner* combiner,
                                                 landfall_callback callback, void* context);

/// `values` is a block for each of the `members`, and `counts` has their numbers of elements.
LANDFALL_API landfall_code landfall_reduce_scatter(landfall_collectives* collectives, void* values,
                                                   const size_t* counts, size_t members,
                                                   const landfall_combiner* combiner,
                                                   landfall_callback callback, void* context);
LANDFALL_API landfall_code landfall_all_gather(landfall_collectives* collectives, void* values,
                                               const size_t* counts, size_t members,
                                               size_t element_bytes, landfall_callback callback,
                                               void* context);
/// The owner's side of a reduction to one rank.
LANDFALL_API landfall_code landfall_reduce_tile(landfall_collectives* collectives,
                                                landfall_ranks contributors, landfall_tag tag,
                                                void* tile, size_t count,
                                                const landfall_combiner* combiner,
                                                landfall_callback callback, void* context,
                                                const landfall_post_options* options);
LANDFALL_API landfall_code landfall_contribute(landfall_collectives* collectives,
                                               landfall_rank owner, landfall_tag tag,
                                               const void* values, size_t count,
                                               const landfall_combiner* combiner,
                                               landfall_callback callback, void* context,
                                               const landfall_post_options* options);

LANDFALL_API landfall_code landfall_multicast(landfall_collectives* collectives,
                                              landfall_ranks receivers, landfall_tag tag,
                                              const void* data, size_t size,
                                              landfall_callback callback, void* context,
                                              const landfall_post_options* options);
LANDFALL_API landfall_code landfall_receive_multicast(landfall_collectives* collectives,
                                                      landfall_rank root, landfall_ranks receivers,
                                                      landfall_tag tag, void* data, size_t size,
                                                      landfall_callback callback, void* context,
                                                      const landfall_post_options* options);

// The store -------------------------------------------------------------------------------------

typedef uint64_t landfall_block_key;
typedef uint64_t landfall_get_id;

typedef struct landfall_store_options {
  size_t struct_size;
  uint64_t cache_bytes;
  uint64_t unpinned_bytes;  ///< 1 keeps no unpinned block.
  uint32_t waiting_gets;
  uint64_t warm_bytes;
} landfall_store_options;

typedef struct landfall_get_options {
  size_t struct_size;
  int32_t priority;
  landfall_get_id* id;  ///< Out, before the callback: its name for `landfall_store_cancel`.
} landfall_get_options;

typedef struct landfall_block_name {
  landfall_rank owner;
  landfall_block_key key;
} landfall_block_name;

/// The callback owns this value. It may copy it anywhere, and must unpin exactly one copy.
typedef struct landfall_pinned {
  const void* data;
  size_t size;
  uint64_t opaque[5];
} landfall_pinned;

/// `blocks` are in the order of their names. If the get failed, `count` is 0.
typedef void (*landfall_get_callback)(void* context, const landfall_completion* done,
                                      landfall_pinned* blocks, size_t count);

LANDFALL_API landfall_code landfall_store_create(const landfall_channel* channel,
                                                 const landfall_store_options* options,
                                                 landfall_store** store);
/// Cancels the pending gets and withdraws every block. Pinned blocks stay.
LANDFALL_API void landfall_store_free(landfall_store* store);

LANDFALL_API landfall_code landfall_store_publish(const landfall_store* store,
                                                  landfall_block_key key, const void* data,
                                                  size_t size, landfall_callback released,
                                                  void* context);
LANDFALL_API landfall_code landfall_store_withdraw(const landfall_store* store,
                                                   landfall_block_key key);
/// As `Store::get_all`.
LANDFALL_API landfall_code landfall_store_get(const landfall_store* store,
                                              const landfall_block_name* blocks, size_t count,
                                              landfall_get_callback callback, void* context,
                                              const landfall_get_options* options);
LANDFALL_API landfall_code landfall_store_cancel(const landfall_store* store, landfall_get_id get);
/// Pins memory of the program's, which must never change from now on. Once `block` is unpinned and
/// no checkpoint holds it, any thread runs `release`, which may be null and must be short.
LANDFALL_API landfall_code landfall_pin(const void* data, size_t size,
                                        void (*release)(void* context), void* context,
                                        landfall_pinned* block);
LANDFALL_API void landfall_unpin(landfall_pinned* block);

// Checkpoints -----------------------------------------------------------------------------------

// After `landfall_save_skipped`, go on and save later. After `landfall_try_again` or
// `landfall_no_keeper`, repeat the restore or the finish: the checkpoint may be sound, so do not
// start from the beginning. `landfall_bad_checkpoint` means that it is proved lost or damaged, or
// that the folder is another job's. Once a restore has failed, saving and finishing fail with the
// same code until one succeeds, unless the checkpoint is proved lost from memory.

typedef uint32_t landfall_part;

typedef struct landfall_checkpoint_options {
  size_t struct_size;
  const char* folder;        ///< Null: each part is kept in the memory of two hosts.
  const char* subject;       ///< What the job computes, and on which input. A folder needs one.
  uint64_t folder_every_ms;  ///< Above 0: saves go to memory, and this often to the folder too.
} landfall_checkpoint_options;

typedef struct landfall_saved_block {
  landfall_part part;
  landfall_block_key key;
  const void* data;
  size_t size;
} landfall_saved_block;

typedef struct landfall_save_options {
  size_t struct_size;
  /// Runs once, with the save's context, as soon as the blocks may change again. The save's
  /// callback starts only after it has returned, and so may free the context.
  landfall_callback released;
  /// Null, or one for each block. With one that is not all zeros, the block's `size` must be 0 or
  /// its bytes just those. The checkpoint makes a pin of its own, so the caller still unpins this.
  const landfall_pinned* pins;
  bool to_folder;  ///< With both levels, the save succeeds only once it is in the folder too.
} landfall_save_options;

typedef struct landfall_restored_block {
  landfall_part part;
  landfall_block_key key;
  landfall_pinned bytes;  ///< The callback owns it, and must see that it is unpinned.
} landfall_restored_block;

typedef enum landfall_restored_state {
  landfall_restored_fresh,
  landfall_restored_saved,
  landfall_restored_finished,
} landfall_restored_state;

typedef struct landfall_restored {
  landfall_restored_state state;
  uint64_t step;
  landfall_restored_block* blocks;  ///< The list lasts until the callback returns.
  size_t count;
  bool has_fallen_back;  ///< Memory's checkpoint was lost, so this is the folder's newest.
  bool may_start_again;  ///< With `landfall_bad_checkpoint`: nothing could bring it back.
} landfall_restored;

typedef void (*landfall_restore_callback)(void* context, const landfall_completion* done,
                                          const landfall_restored* restored);

/// A node can have only one in its life.
LANDFALL_API landfall_code landfall_checkpoints_create(const landfall_channel* node,
                                                       const landfall_checkpoint_options* options,
                                                       landfall_checkpoints** checkpoints);
/// Ends the pending calls, on all members, and waits until they have let go of the blocks.
LANDFALL_API void landfall_checkpoints_free(landfall_checkpoints* checkpoints);

LANDFALL_API landfall_code landfall_checkpoints_restore(landfall_checkpoints* checkpoints,
                                                        const landfall_view* view,
                                                        const landfall_part* parts, size_t count,
                                                        landfall_restore_callback callback,
                                                        void* context);
/// The list is copied. The memory that it names is borrowed until the callback starts.
LANDFALL_API landfall_code landfall_checkpoints_save(landfall_checkpoints* checkpoints,
                                                     uint64_t step,
                                                     const landfall_saved_block* blocks,
                                                     size_t count, landfall_callback callback,
                                                     void* context);
LANDFALL_API landfall_code landfall_checkpoints_save_with(
    landfall_checkpoints* checkpoints, uint64_t step, const landfall_saved_block* blocks,
    size_t count, landfall_callback callback, void* context, const landfall_save_options* options);
/// False if this process has seen no checkpoint whole in the folder. Otherwise it sets `step`.
LANDFALL_API bool landfall_checkpoints_step_in_folder(landfall_checkpoints* checkpoints,
                                                      uint64_t* step);
LANDFALL_API landfall_code landfall_checkpoints_finish(landfall_checkpoints* checkpoints,
                                                       landfall_callback callback, void* context);
/// Fills `owners` with a member for each of `count` parts.
LANDFALL_API landfall_code landfall_deal_parts(const landfall_view* view, landfall_rank* owners,
                                               landfall_part count);

// Looking inside --------------------------------------------------------------------------------

typedef enum landfall_format {
  landfall_json,        ///< What the rank is waiting for, as `landfall status` hears it.
  landfall_prometheus,  ///< Counters and histograms in Prometheus's text format.
} landfall_format;

typedef void (*landfall_text_handler)(void* context, const char* text);

LANDFALL_API landfall_code landfall_inspect(const landfall_node* node, landfall_format format,
                                            landfall_text_handler handler, void* context);

#ifdef __cplusplus
}
#endif

// NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size)
