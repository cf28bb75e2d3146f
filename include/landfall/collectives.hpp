#pragma once

#include <memory>
#include <ranges>
#include <utility>

#include "landfall/channel.hpp"
#include "landfall/combiner.hpp"

namespace landfall {

inline constexpr Tag max_multicast_tag = (Tag{1} << 63) - 1;

/// Operations that a group of ranks performs together, on a channel that nothing else uses.
///
/// Any thread may post and several operations may be in flight, but all members must post their
/// barriers and reductions in the same order. Buffers are borrowed until the callback starts.
///
/// The first failure (a member is lost, leaves early or passes other arguments) revokes the
/// channel, so that no member waits for ever. So does a member's restart, after the first barrier
/// or reduction. To carry on, make new collectives on a fresh channel.
class LANDFALL_API Collectives {
 public:
  /// Every member passes the same `members`. No message is sent.
  explicit Collectives(Channel channel, const Sources& members = Sources::any());
  Collectives(Collectives&& other) noexcept;
  Collectives& operator=(Collectives&& other) noexcept;
  /// Pending operations carry on.
  ~Collectives();

  /// Completes once every member has entered.
  void barrier(Callback callback);

  /// Replaces each of `values` with the combination of all members' values, taken in rank order.
  /// The result has the same bits on every member, and in every run with these members and sizes.
  /// `how` is a `Reduce`, or an associative function `T(const T& lower, const T& higher)`.
  template <LastingRange R, typename How>
  void allreduce(R&& values, How how, Callback callback) {
    using Element = std::ranges::range_value_t<R>;
    allreduce_bytes(std::forward<R>(values), Combiner::of<Element>(std::move(how)),
                    std::move(callback));
  }
  void allreduce_bytes(MutableBuffer values, Combiner combiner, Callback callback);

  /// Sends `tile` to `receivers`, which relay it to each other. Completes once all of them hold it.
  /// Only they and this rank, the root, take part. Multicasts with one root and tag match in order.
  void multicast(const Sources& receivers, Tag tag, ConstBuffer tile, Callback callback,
                 PostOptions options = {});
  /// Completes once `buffer` holds the tile and has been relayed, without waiting for receivers
  /// that have not posted. The buffer may be larger than the tile.
  void receive_multicast(Rank root, const Sources& receivers, Tag tag, MutableBuffer buffer,
                         Callback callback, PostOptions options = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace landfall
