#pragma once

#include "tests/support/by_hosts.hpp"

namespace landfall::test {

inline Inbox<NextView> ask_for_view(const Node& node) {
  Inbox<NextView> next;
  node.next_view(next);
  return next;
}

/// Throws if the call fails.
inline View view_from(const Inbox<NextView>& answer) {
  NextView next = answer.next();
  if (!next.ok()) throw Exception(next.error.code, next.error.message);
  return std::move(next.view);
}

inline View next_view(const Node& node) { return view_from(ask_for_view(node)); }

inline std::vector<Rank> members_of(const View& view) {
  return {view.members().begin(), view.members().end()};
}

inline Completion commit(const View& view, Commit commit) {
  return block_on([&](Callback done) { view.commit(std::move(commit), std::move(done)); });
}

/// The sum of the members' ranks, which takes a message from each. Empty if the view ends first.
inline std::optional<Rank> sum_of_ranks(const View& view) {
  std::array sum{view.channel().rank()};
  const auto post = [&](Callback done) {
    view.collectives().allreduce(sum, Reduce::sum, std::move(done));
  };
  return block_on(post).ok() ? std::optional(sum[0]) : std::nullopt;
}

/// A receive from this very rank, which only the end of the view can fail.
inline Transfer until_its_end(const View& view, unsigned channel = 0) {
  return receive(view.channel(channel), view.channel().rank(), /*tag=*/99, 0);
}

}  // namespace landfall::test
