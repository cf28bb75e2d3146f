#pragma once

#include <oneapi/tbb/flow_graph.h>

#include <memory>
#include <utility>

#include "landfall/channel.hpp"
#include "landfall/forwarding.hpp"

namespace landfall::onetbb {

namespace detail {

template <typename Gateway>
Callback output_of(Gateway& gateway) {
  const auto release = [](Gateway* reserved) { reserved->release_wait(); };
  gateway.reserve_wait();
  std::unique_ptr<Gateway, decltype(release)> reserved(&gateway, release);
  return [reserved = std::move(reserved)](const Completion& done) mutable {
    reserved->try_put(done);
    reserved.reset();
  };
}

}  // namespace detail

/// A callback that puts its completion out of an `async_node`. From this call until then, the
/// graph's `wait_for_all` waits for it. Give it to at most one operation. If it is destroyed unrun,
/// as when `send_copy` refuses, it puts out nothing and the graph no longer waits.
///
/// A graph may drop any message, so a failure also goes to a drain, as if it had no callback.
///
/// So wait for a drain after `wait_for_all`, or check the result of `close`. Give this straight to
/// the call where you can: inside a callback of your own, the failures of all later posts go to the
/// drain too, until it has run. For a get, call it from the get's own callback.
///
/// `graph.cancel()` ends no transfer. To end a graph early, revoke its channel.
template <typename Gateway>
Callback put_into(Gateway& gateway) {
  return forwarding(detail::output_of(gateway));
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

/// Takes requests in and puts their completions out, failed ones included, which a drain reports
/// too. A pending request occupies no worker. Like any `async_node` it buffers no output, so its
/// successors must accept every message.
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
            graph, tbb::flow::unlimited, [channel](const Request& request, auto& gateway) noexcept {
              request.post(channel, forwarding_directly(detail::output_of(gateway)));
            }) {}
};

using SendNode = TransferNode<Send>;
using ReceiveNode = TransferNode<Receive>;

}  // namespace landfall::onetbb
