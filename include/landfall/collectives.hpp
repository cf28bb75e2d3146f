#pragma once

#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string_view>
#include <utility>

#include "landfall/channel.hpp"
#include "landfall/combiner.hpp"

namespace landfall {

inline constexpr Tag max_multicast_tag = (Tag{1} << 63) - 1;
inline constexpr Tag max_reduce_tag = (Tag{1} << 60) - 1;

/// That of a new group. Every member waits for a barrier or a sum, so it passes routine traffic.
inline constexpr std::int32_t default_collective_priority = 1 << 30;

/// For the operations that every member takes part in. Members need not agree on them.
struct CollectiveOptions {
  std::optional<std::int32_t> priority{};  ///< As a send's. Empty: the group's.
  std::string_view label{};                ///< Names it in errors and status reports.
};

/// Operations that a group of ranks performs together, on a channel that nothing else uses.
///
/// Any thread may post and several operations may be in flight, but all members must post those
/// that have no tag in the same order. Buffers are borrowed until the callback starts.
///
/// The first failure (a member is lost, leaves early or passes other arguments) revokes the
/// channel, so that no member waits for ever. So does a member's restart, after the first
/// operation with no tag. To carry on, make new collectives on a fresh channel.
class LANDFALL_API Collectives {
 public:
  /// Every member passes the same `members`. No message is sent. In a job with views,
  /// `Sources::any()` means the members of the newest one at this moment.
  explicit Collectives(Channel channel, const Sources& members = Sources::any());
  Collectives(Collectives&& other) noexcept;
  Collectives& operator=(Collectives&& other) noexcept;
  /// Pending operations carry on.
  ~Collectives();

  /// For this member's later operations that take `CollectiveOptions`, unless those give one.
  void set_priority(std::int32_t priority);

  /// Completes once every member has entered.
  void barrier(Callback callback, CollectiveOptions options = {});

  /// Replaces each of `values` with the combination of all members' values, taken in rank order.
  /// The result has the same bits on every member, and in every run with these members and sizes.
  /// `how` is a `Reduce`, or an associative function `T(const T& lower, const T& higher)`. That
  /// runs on workers, unless it is wrapped in `AtOnce`.
  template <LastingRange R, typename How>
  void allreduce(R&& values, How how, Callback callback, CollectiveOptions options = {}) {
    using Element = std::ranges::range_value_t<R>;
    allreduce_bytes(std::forward<R>(values), Combiner::of<Element>(std::move(how)),
                    std::move(callback), options);
  }
  void allreduce_bytes(MutableBuffer values, Combiner combiner, Callback callback,
                       CollectiveOptions options = {});

  /// `values` is a block for each member, in rank order, and `counts` has their numbers of
  /// elements. This member's block becomes the combination of all members' values for it. The other
  /// blocks are left unspecified.
  template <LastingRange R, typename How>
  void reduce_scatter(R&& values, std::span<const std::size_t> counts, How how, Callback callback,
                      CollectiveOptions options = {}) {
    using Element = std::ranges::range_value_t<R>;
    reduce_scatter_bytes(std::forward<R>(values), counts, Combiner::of<Element>(std::move(how)),
                         std::move(callback), options);
  }
  void reduce_scatter_bytes(MutableBuffer values, std::span<const std::size_t> counts,
                            Combiner combiner, Callback callback, CollectiveOptions options = {});

  /// `values` is cut as for `reduce_scatter`. Each block becomes a copy of its own member's.
  template <LastingRange R>
  void all_gather(R&& values, std::span<const std::size_t> counts, Callback callback,
                  CollectiveOptions options = {}) {
    using T = std::ranges::range_value_t<R>;
    all_gather_bytes(std::forward<R>(values), counts, sizeof(T), std::move(callback),
                     Combiner::identity_of_type<T>(), options);
  }
  /// Members compare their `type`, unless it is 0.
  void all_gather_bytes(MutableBuffer values, std::span<const std::size_t> counts,
                        std::size_t element_bytes, Callback callback, std::uint32_t type = 0,
                        CollectiveOptions options = {});

  /// Combines this rank's `tile` with the values of each of `contributors`, in rank order, and
  /// leaves the result in it. The same contributors and values give the same bits, whenever they
  /// post. Only they and this rank, the owner, take part. Reductions with one owner and tag match
  /// in order.
  template <LastingRange R, typename How>
  void reduce(const Sources& contributors, Tag tag, R&& tile, How how, Callback callback,
              PostOptions options = {}) {
    using Element = std::ranges::range_value_t<R>;
    reduce_bytes(contributors, tag, std::forward<R>(tile), Combiner::of<Element>(std::move(how)),
                 std::move(callback), options);
  }
  void reduce_bytes(const Sources& contributors, Tag tag, MutableBuffer tile, Combiner combiner,
                    Callback callback, PostOptions options = {});
  /// Completes once `values`, which do not change, have been passed on towards the owner.
  template <LastingRange R, typename How>
  void contribute(Rank owner, Tag tag, R&& values, How how, Callback callback,
                  PostOptions options = {}) {
    using Element = std::ranges::range_value_t<R>;
    contribute_bytes(owner, tag, std::forward<R>(values), Combiner::of<Element>(std::move(how)),
                     std::move(callback), options);
  }
  void contribute_bytes(Rank owner, Tag tag, ConstBuffer values, Combiner combiner,
                        Callback callback, PostOptions options = {});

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
