#pragma once

#include <oneapi/tbb/flow_graph.h>

#include <concepts>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <utility>

#include "landfall/adapters/detail/failed_send.hpp"
#include "landfall/channel.hpp"
#include "landfall/forwarding.hpp"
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

/// Without a `probe`, `graph` is taken for the context of the graph's tasks.
void put_failure(auto& gateway, Completion done, Probe* probe,
                 const tbb::task_group_context* graph) {
  Function<void()> leave =
      close_reports_this_failure() ? keep_unheard(done.error) : Function<void()>();
  if (!leave) {
    if (!gateway.try_put(done)) report_dropped(done.error);
    return;
  }
  const auto failed =
      std::make_shared<FailedSend>(std::move(leave), probe != nullptr ? nullptr : graph);
  done.witness.report_to(failed);
  if (probe != nullptr) probe->put(done, failed);
  if (!gateway.try_put(done)) failed->settle(/*is_heard=*/false);
  done.witness.report_to(nullptr);
  failed->end_put();
}

template <typename Gateway>
Callback put_into(Gateway& gateway, Probe* probe) {
  const auto release = [](Gateway* reserved) { reserved->release_wait(); };
  gateway.reserve_wait();
  std::unique_ptr<Gateway, decltype(release)> reserved(&gateway, release);
  // A gateway does not tell its graph, but the body of its node is usually a task of it.
  return [reserved = std::move(reserved), probe,
          graph = context_if_of_a_graph()](const Completion& done) mutable {
    if (done.ok()) {
      reserved->try_put(done);
    } else {
      put_failure(*reserved, done, probe, graph);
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
  return holding_drains_on_failure(detail::put_into(gateway, nullptr));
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
            [channel, probe = std::make_shared<detail::Probe>(graph)](const Request& request,
                                                                      auto& gateway) noexcept {
              Callback put = detail::put_into(gateway, probe.get());
              // Otherwise a drain could succeed before a send's failure has come back to it.
              if constexpr (std::same_as<Request, Send>)
                put = holding_drains_on_failure(std::move(put));
              request.post(channel, std::move(put));
            }) {}
};

using SendNode = TransferNode<Send>;
using ReceiveNode = TransferNode<Receive>;

}  // namespace landfall::onetbb
