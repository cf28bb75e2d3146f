#pragma once

#include <oneapi/tbb/flow_graph.h>
#include <oneapi/tbb/task.h>
#include <oneapi/tbb/task_arena.h>

#include <atomic>
#include <cstdio>
#include <cstdlib>
#include <functional>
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

/// A failed send. Unless the graph has heard of it, it goes to a drain when its last copy ends.
///
/// A cancel drops messages that successors have taken, and oneTBB does not tell which. But a copy
/// that ends in a task of the running graph was not dropped, and nor was one that has been checked.
class FailedSend final : public landfall::detail::Witness::Listener,
                         public std::enable_shared_from_this<FailedSend> {
 public:
  FailedSend(Completion done, std::function<bool(const Completion&)> try_put,
             Function<void()> leave_to_a_drain)
      : done_(std::move(done)), try_put_(std::move(try_put)), leave_(std::move(leave_to_a_drain)) {}
  ~FailedSend() {
    if (!is_checked_ && may_be_dropped_) leave_();
  }

  /// `graph` is the context of the graph's tasks, if that is known.
  void put(const tbb::task_group_context* graph) {
    graph_ = graph;
    const auto detach = [](Completion* own) { own->witness.report_to(nullptr); };
    const std::unique_ptr<Completion, decltype(detach)> own(&done_);
    own->witness.report_to(shared_from_this());
    may_be_dropped_ = false;
    if (!try_put_(*own)) may_be_dropped_ = true;
  }

 private:
  void handle_check() noexcept override {
    if (!is_checked_.exchange(true)) leave_ = {};
  }
  void handle_end_of_a_copy() noexcept override {
    tbb::task_group_context* const context = context_of_this_task();
    if (context == nullptr || context != graph_ || context->is_group_execution_cancelled())
      may_be_dropped_ = true;
  }

  Completion done_;
  std::function<bool(const Completion&)> try_put_;
  Function<void()> leave_;
  const tbb::task_group_context* graph_ = nullptr;
  std::atomic<bool> may_be_dropped_{true};
  std::atomic<bool> is_checked_{false};
};

/// Puts a failure out from a task of the graph, so that a cancelled graph does not take it at all.
using Probe = tbb::flow::function_node<std::shared_ptr<FailedSend>>;

template <typename Gateway>
Callback put_into(Gateway& gateway, Probe* probe) {
  const auto release = [](Gateway* reserved) { reserved->release_wait(); };
  gateway.reserve_wait();
  std::unique_ptr<Gateway, decltype(release)> reserved(&gateway, release);
  // A gateway does not tell its graph, but the body of its node is usually a task of it.
  return [reserved = std::move(reserved), probe,
          graph = context_of_this_task()](const Completion& done) mutable {
    const auto try_put = [to = reserved.get()](const Completion& own) { return to->try_put(own); };
    if (done.ok()) {
      try_put(done);
    } else if (Function<void()> leave = landfall::keep_unheard(done.error)) {
      const auto failed = std::make_shared<FailedSend>(done, try_put, std::move(leave));
      probe != nullptr ? void(probe->try_put(failed)) : failed->put(graph);
    } else if (!try_put(done)) {
      report_dropped(done.error);
    }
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
  return detail::put_into(gateway, nullptr);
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
              request.post(channel, detail::put_into(gateway, probe.get()));
            }) {}

 private:
  static std::shared_ptr<detail::Probe> probe_for(tbb::flow::graph& graph) {
    const auto put = [](const std::shared_ptr<detail::FailedSend>& failed) {
      failed->put(tbb::task::current_context());
    };
    return std::make_shared<detail::Probe>(graph, tbb::flow::unlimited, put);
  }
};

using SendNode = TransferNode<Send>;
using ReceiveNode = TransferNode<Receive>;

}  // namespace landfall::onetbb
