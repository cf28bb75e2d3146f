#pragma once

#include <oneapi/tbb/flow_graph.h>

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

/// A failed send. Unless a running graph takes it, it goes to a drain when this is destroyed.
class FailedSend {
 public:
  explicit FailedSend(Function<void()> leave_to_a_drain) : leave_(std::move(leave_to_a_drain)) {}
  ~FailedSend() {
    if (!is_taken || !has_a_running_graph) leave_();
  }

  bool is_taken = false;
  bool has_a_running_graph = false;

 private:
  Function<void()> leave_;
};

/// A cancelled graph still takes messages, and drops their tasks. Only a task shows that it is not.
using Probe = tbb::flow::function_node<std::shared_ptr<FailedSend>>;

void put_failure(auto& gateway, const Completion& done, Probe* probe) {
  Function<void()> leave_to_a_drain = landfall::keep_unheard(done.error);
  if (!leave_to_a_drain) {
    if (!gateway.try_put(done)) report_dropped(done.error);
    return;
  }
  const auto failed = std::make_shared<FailedSend>(std::move(leave_to_a_drain));
  failed->has_a_running_graph = probe == nullptr;
  if (probe != nullptr) probe->try_put(failed);  // First, since the successor may cancel.
  failed->is_taken = gateway.try_put(done);
}

template <typename Gateway>
Callback put_into(Gateway& gateway, Probe* probe) {
  const auto release = [](Gateway* reserved) { reserved->release_wait(); };
  gateway.reserve_wait();
  std::unique_ptr<Gateway, decltype(release)> reserved(&gateway, release);
  return [reserved = std::move(reserved), probe](const Completion& done) mutable {
    if (done.ok()) {
      reserved->try_put(done);
    } else {
      put_failure(*reserved, done, probe);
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
    const auto note = [](const std::shared_ptr<detail::FailedSend>& failed) {
      failed->has_a_running_graph = true;
    };
    return std::make_shared<detail::Probe>(graph, tbb::flow::unlimited, note,
                                           tbb::flow::node_priority_t{-1U});
  }
};

using SendNode = TransferNode<Send>;
using ReceiveNode = TransferNode<Receive>;

}  // namespace landfall::onetbb
