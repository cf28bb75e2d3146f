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
///
/// Up to 4,096 operations with no tag are under way at once in a group, and later ones wait. Their
/// callbacks may run in any order. Once a callback has started, the rank may close its node, and no
/// slower rank fails because of that. `drain` waits for collectives too, so its callback may be
/// queued after `close` has returned.
///
/// After a failure the buffer's contents are unspecified, and other members may already have
/// succeeded. The member that notices gets the code below, and the others get that or `revoked`.
///
/// - `peer_lost`, within 10 s, if a member crashes, stops or is cut off, even if others have not
///   entered.
/// - `peer_left` if a member closes without doing its part. That comes at once for an operation
///   with no tag, and otherwise when the rank that needs the member has posted.
/// - `revoked` or `peer_left`, at once, if a rank closes in the middle of any operation but
///   `receive_multicast`.
/// - `revoked`, at once, if a member is restarted. The replacement hears when it is readmitted.
/// - `invalid_argument` if sizes, counts, types or operations differ, or an argument is bad, once
///   the ranks that differ have entered. `too_large` if a multicast's buffer is too small.
/// - `no_room` if the process's collectives would have over 2^21 transfers pending, since more
/// could
///   not all fail within 10 s. A root has one for each other rank, and each operation counts 8
///   more.
///
/// Operations keep waiting for a live member that has not posted, or has yet to readmit a
/// replacement. So does a rank that the root or owner did not list.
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
  ///
  /// Floating point rounds to nearest and keeps denormals, whatever the threads have set. A
  /// function need not commute. It gets one slice at a time, and on a worker it may wait for other
  /// tasks. Several members may call it on the same values, and must get the same result.
  ///
  /// Members fail unless they use the same `T`, which may be any trivially copyable type. Classes
  /// are compared by name, so without RTTI, build all members with one compiler.
  template <LastingRange R, typename How>
  void allreduce(R&& values, How how, Callback callback, CollectiveOptions options = {}) {
    using Element = std::ranges::range_value_t<R>;
    allreduce_bytes(std::forward<R>(values), Combiner::of<Element>(std::move(how)),
                    std::move(callback), options);
  }
  /// Members compare the combiner's identity. With `Combiner::identity_named`, they can reduce
  /// together with members that use C.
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
  ///
  /// The owner's own values come first, so fill `tile` with zeros to get the others' sum alone.
  /// These tags are separate from those of multicasts. Here and in a multicast, `Sources::any()`
  /// means the group's members, and the default priority is 0. For a tile of up to 1 KiB, 0 means
  /// the group's priority. A `header` or `buffer_follows` is refused, and `at_once` and
  /// `revoke_on_close` change nothing.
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
  ///
  /// Nothing is sent to a receiver before it posts, and only the root waits for a late one. A slow
  /// receiver is given little to relay. A tile of over 8 KiB moves with the highest priority of its
  /// receivers, and lets much smaller messages of that priority pass.
  void multicast(const Sources& receivers, Tag tag, ConstBuffer tile, Callback callback,
                 PostOptions options = {});
  /// Completes once `buffer` holds the tile and has been relayed, without waiting for receivers
  /// that have not posted. The buffer may be larger than the tile, unless `exact_size` is set.
  void receive_multicast(Rank root, const Sources& receivers, Tag tag, MutableBuffer buffer,
                         Callback callback, PostOptions options = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace landfall
