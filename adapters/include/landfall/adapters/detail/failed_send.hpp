// Tells whether a flow graph has heard of a failed send.
//
// A cancel drops messages that successors have taken, and oneTBB does not tell which. But a copy
// that ends in a task of the running graph was not dropped, and nor was one that has been checked.
#pragma once

#include <oneapi/tbb/flow_graph.h>
#include <oneapi/tbb/parallel_for.h>
#include <oneapi/tbb/task.h>
#include <oneapi/tbb/task_arena.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "landfall/completion.hpp"

namespace landfall::onetbb::detail {

inline tbb::task_group_context* context_of_this_task() {
  // `current_context` would set oneTBB up on a thread that has never used it.
  return tbb::this_task_arena::current_thread_index() >= 0 ? tbb::task::current_context() : nullptr;
}

/// Null outside any task, and in one of a `task_group`, whose trait a graph's own context lacks.
inline const tbb::task_group_context* context_if_of_a_graph() {
  const tbb::task_group_context* const context = context_of_this_task();
  const bool may_be =
      context != nullptr && (context->traits() & tbb::task_group_context::concurrent_wait) == 0;
  return may_be ? context : nullptr;
}

/// It goes to a drain unless the graph hears of it.
class FailedSend final : public landfall::detail::Witness::Listener {
 public:
  /// `graph` is the context of the graph's tasks, or null if that is not known.
  FailedSend(Function<void()> leave_to_a_drain, const tbb::task_group_context* graph)
      : leave_(std::move(leave_to_a_drain)), context_(graph) {}
  ~FailedSend() {
    end_watch();
    settle(/*is_heard=*/!has_left_the_graph_);
  }

  /// Only the first call counts.
  void settle(bool is_heard) {
    if (is_settled_.exchange(true)) return;
    if (!is_heard) leave_();
    leave_ = {};
  }

  /// Until now the graph could not end, so a copy that ended outside its tasks was a temporary.
  void end_put() { is_put_ = true; }

  /// In a task of the graph. A context that is first used there gets each of its later cancels.
  void watch_for_a_cancel() {
    tbb::parallel_for(
        0, 1, [](int) {}, watch_.emplace());
  }

  /// Call it before the graph is destroyed. Without a cancel, no copy was dropped.
  void end_watch() {
    if (watch_ && !watch_->is_group_execution_cancelled()) settle(/*is_heard=*/true);
    watch_.reset();
  }

 private:
  void handle_check() noexcept override { settle(/*is_heard=*/true); }
  void handle_end_of_a_copy() noexcept override {
    tbb::task_group_context* const task = context_of_this_task();
    if (task != nullptr && task->is_group_execution_cancelled()) settle(/*is_heard=*/false);
    if (!is_put_) return;
    const tbb::task_group_context* const context = context_if_of_a_graph();
    const tbb::task_group_context* const earlier = context_.exchange(context);
    if (context == nullptr || (earlier != nullptr && earlier != context))
      has_left_the_graph_ = true;
  }

  Function<void()> leave_;
  std::optional<tbb::task_group_context> watch_;
  std::atomic<const tbb::task_group_context*> context_;
  std::atomic<bool> is_put_{false};
  std::atomic<bool> has_left_the_graph_{false};
  std::atomic<bool> is_settled_{false};
};

/// Has failed sends watch a graph for cancels. It must be destroyed before that graph.
class Probe {
 public:
  // Its node goes first, so that a later cancel does not pass for one that has dropped the failure.
  explicit Probe(tbb::flow::graph& graph)
      : node_(
            graph, tbb::flow::unlimited, [this](const Copy& copy) { watch(copy.second); },
            tbb::flow::node_priority_t{-1U}) {}
  ~Probe() {
    for (const auto& watcher : watchers_) {
      if (const auto failed = watcher.lock()) failed->end_watch();
    }
  }

  /// If the graph is cancelled already, it drops this copy of `done`.
  void put(const Completion& done, std::shared_ptr<FailedSend> failed) {
    node_.try_put({done, std::move(failed)});
  }

 private:
  using Copy = std::pair<Completion, std::shared_ptr<FailedSend>>;

  void watch(const std::shared_ptr<FailedSend>& failed) {
    failed->watch_for_a_cancel();
    const std::lock_guard lock(mutex_);
    if (watchers_.size() == watchers_.capacity())
      std::erase_if(watchers_, [](const auto& watcher) { return watcher.expired(); });
    watchers_.push_back(failed);
  }

  std::mutex mutex_;
  std::vector<std::weak_ptr<FailedSend>> watchers_;
  tbb::flow::function_node<Copy> node_;
};

}  // namespace landfall::onetbb::detail
