#pragma once

#include <oneapi/tbb/flow_graph.h>
#include <oneapi/tbb/task.h>
#include <oneapi/tbb/task_arena.h>

#include <atomic>
#include <concepts>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <utility>

#include "landfall/channel.hpp"
#include "landfall/unawaited.hpp"

namespace landfall::onetbb {

namespace detail {

/// An `async_node` drops what no successor takes, and the program would go on as after a success.
inline void report_dropped(const Error& failure) {
  const ErrorCode code = failure.code;
  if (code == ErrorCode::revoked || code == ErrorCode::cancelled || code == ErrorCode::closed)
    return;
  std::fprintf(stderr, "landfall: no node of the flow graph took this failure: %s\n",
               failure.message.c_str());
  std::_Exit(LANDFALL_EXIT_UNHEARD_FAILURE);
}

inline tbb::task_group_context* context_of_this_task() {
  // `current_context` would set oneTBB up on a thread that has never used it.
  return tbb::this_task_arena::current_thread_index() >= 0 ? tbb::task::current_context() : nullptr;
}

/// A failed send, which goes to a drain unless the graph hears of it.
///
/// A cancel drops messages that successors have taken, and oneTBB does not tell which. But a copy
/// that ends in a task of the running graph was not dropped, and nor was one that has been checked.
class FailedSend final : public landfall::detail::Witness::Listener {
 public:
  explicit FailedSend(Function<void()> leave_to_a_drain) : leave_(std::move(leave_to_a_drain)) {}
  ~FailedSend() { settle(/*is_heard=*/!has_left_the_graph_); }

  /// Only the first call counts.
  void settle(bool is_heard) {
    if (is_settled_.exchange(true)) return;
    if (!is_heard) leave_();
    leave_ = {};
  }

  /// For the graph's context, and that of each copy's end. All should be the same.
  void note(const tbb::task_group_context* context) {
    const tbb::task_group_context* const earlier = context_.exchange(context);
    if (context == nullptr || (earlier != nullptr && earlier != context))
      has_left_the_graph_ = true;
  }

 private:
  void handle_check() noexcept override { settle(/*is_heard=*/true); }
  void handle_end_of_a_copy() noexcept override {
    tbb::task_group_context* const context = context_of_this_task();
    if (context != nullptr && context->is_group_execution_cancelled()) settle(/*is_heard=*/false);
    note(context);
  }

  Function<void()> leave_;
  std::atomic<const tbb::task_group_context*> context_{nullptr};
  std::atomic<bool> has_left_the_graph_{false};
  std::atomic<bool> is_settled_{false};
};

/// Gets a copy of each failed send, which then ends in a task of the graph even if the others stay
/// in buffers.
using Probe = tbb::flow::function_node<Completion>;

/// Without a `probe`, `graph` is taken for the context of the graph's tasks.
void put_failure(auto& gateway, Completion done, Probe* probe,
                 const tbb::task_group_context* graph) {
  Function<void()> leave =
      close_reports_this_failure() ? keep_unheard(done.error) : Function<void()>();
  if (!leave) {
    if (!gateway.try_put(done)) report_dropped(done.error);
    return;
  }
  const auto failed = std::make_shared<FailedSend>(std::move(leave));
  done.witness.report_to(failed);
  probe != nullptr ? void(probe->try_put(done)) : failed->note(graph);
  if (!gateway.try_put(done)) failed->settle(/*is_heard=*/false);
  done.witness.report_to(nullptr);
}

/// `hold` ends once it is known whether a successor takes the completion.
template <typename Gateway>
Callback put_into(Gateway& gateway, Probe* probe, DrainHold hold) {
  const auto release = [](Gateway* reserved) { reserved->release_wait(); };
  gateway.reserve_wait();
  std::unique_ptr<Gateway, decltype(release)> reserved(&gateway, release);
  // A gateway does not tell its graph, but the body of its node is usually a task of it.
  return [reserved = std::move(reserved), probe, hold = std::move(hold),
          graph = context_of_this_task()](const Completion& done) mutable {
    if (done.ok()) {
      reserved->try_put(done);
    } else {
      put_failure(*reserved, done, probe, graph);
    }
    hold.release();
    reserved.reset();
  };
}

}  // namespace detail

/// A callback that puts its completion out of an `async_node`. From this call until then, the
/// graph's `wait_for_all` waits for it. Give it to at most one operation. If it is destroyed unrun,
/// as when `send_copy` refuses, it puts out nothing and the graph no longer waits.
///
/// If no successor takes a failure, that of a send goes to a drain. That of a receive ends the
/// process, unless a revoke, a cancel or a close caused it.
template <typename Gateway>
Callback put_into(Gateway& gateway) {
  return detail::put_into(gateway, nullptr, {});
}

struct Send {
  Rank destination = 0;
  Tag tag = 0;
  ConstBuffer block{};
  PostOptions options{};

  void post(const Channel& channel, Callback callback) const {
    channel.send(destination, tag, block, std::move(callback), options);
  }
};

struct Receive {
  Sources sources = []() noexcept { return Sources::any(); }();  // See `TransferNode`.
  Tag tag = 0;
  MutableBuffer buffer{};
  PostOptions options{};

  void post(const Channel& channel, Callback callback) const {
    channel.receive(sources, tag, buffer, std::move(callback), options);
  }
};

/// Takes requests in and puts their completions out, failed ones included. A pending request
/// occupies no worker. Like any `async_node` it buffers no output, so its successors must accept
/// every message.
///
/// It posts inside `try_put`, which keeps the order of its input and lets a drain see each request.
/// oneTBB always runs a body there if the node has no limit on concurrency, and if both the body
/// and the request's default constructor are `noexcept`.
template <typename Request>
class TransferNode : public tbb::flow::async_node<Request, Completion> {
  static_assert(noexcept(Request()));

 public:
  TransferNode(tbb::flow::graph& graph, const Channel& channel)
      : tbb::flow::async_node<Request, Completion>(
            graph, tbb::flow::unlimited,
            [channel, probe = probe_for(graph)](const Request& request, auto& gateway) noexcept {
              // Otherwise a drain could succeed before a send's failure has come back to it.
              DrainHold hold = std::same_as<Request, Send> ? channel.hold_drains() : DrainHold();
              request.post(channel, detail::put_into(gateway, probe.get(), std::move(hold)));
            }) {}

 private:
  static std::shared_ptr<detail::Probe> probe_for(tbb::flow::graph& graph) {
    // It goes first, so that a later cancel does not pass for one that has dropped the failure.
    return std::make_shared<detail::Probe>(
        graph, tbb::flow::unlimited, [](const Completion&) {}, tbb::flow::node_priority_t{-1U});
  }
};

using SendNode = TransferNode<Send>;
using ReceiveNode = TransferNode<Receive>;

}  // namespace landfall::onetbb
