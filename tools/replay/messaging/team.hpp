#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <span>
#include <type_traits>
#include <vector>

#include "replay/messenger.hpp"

namespace landfall::replay {

/// Turns this rank's clock into rank 0's.
struct JobClock {
  std::chrono::nanoseconds offset{};
  std::chrono::nanoseconds error{};  ///< A bound on the offset's error. Zero on rank 0's host.

  [[nodiscard]] std::int64_t ns(Clock::time_point local) const {
    return std::chrono::nanoseconds(local.time_since_epoch() + offset).count();
  }
};

/// Blocking collectives over a tree of fan-out 8, for setting a run up and summing it up.
///
/// Every rank makes the same calls in the same order, from a thread that is not the ready queue's
/// only worker. A failed transfer throws `Exception`. Tags from `first_tag` up are reserved.
class Team {
 public:
  static constexpr Tag first_tag = Tag{1} << 62;

  /// Of all ranks, or of `members`, which are in rising order. Below, a rank is then a place in
  /// that list.
  explicit Team(Messenger& messenger, std::span<const Rank> members = {});

  [[nodiscard]] bool leads() const { return rank_ == 0; }
  /// The job's number for the rank at that place.
  [[nodiscard]] Rank member(Rank place) const { return members_.empty() ? place : members_[place]; }
  [[nodiscard]] Rank size() const { return size_; }

  void barrier() {
    broadcast(reduce(std::byte{}, [](std::byte&, std::byte) {}));
  }

  /// Rank 0's value, on every rank.
  template <typename T>
  T broadcast(T value) {
    spread(bytes_of(value));
    return value;
  }

  /// On rank 0, every rank's value merged by `merge(T& into, const T& other)`.
  template <typename T, typename Merge>
  T reduce(T value, Merge merge) {
    for (const Subtree& child : children_) {
      T other{};
      receive(child.root, bytes_of(other));
      merge(value, other);
    }
    if (rank_ != 0) send(parent_, bytes_of(value));
    return value;
  }

  /// On rank 0, every rank's value in rank order. Empty on the others.
  template <typename T>
  std::vector<T> gather(const T& value) {
    std::vector<T> values(subtree_size_, value);
    for (const Subtree& child : children_) {
      receive(child.root, bytes_of(values[child.root - rank_], child.size));
    }
    if (rank_ == 0) return values;
    send(parent_, bytes_of(values.front(), values.size()));
    return {};
  }

  /// Every rank's value in rank order, on every rank.
  template <typename T>
  std::vector<T> gather_to_all(const T& value) {
    std::vector<T> values = gather(value);
    values.resize(size_);
    spread(bytes_of(values.front(), size_));
    return values;
  }

  /// Estimates the offset from round trips along the tree.
  JobClock synchronize_clocks();

 private:
  struct Subtree {
    Rank root;
    Rank size;
  };

  template <typename T>
  static std::span<std::byte> bytes_of(T& first, std::size_t count = 1) {
    static_assert(std::is_trivially_copyable_v<T>);
    return std::as_writable_bytes(std::span(&first, count));
  }

  static std::vector<Subtree> children_of(Subtree tree);
  /// Overwrites `bytes` with those of rank 0.
  void spread(std::span<std::byte> bytes);
  void send(Rank destination, std::span<const std::byte> bytes);
  /// Returns when the message entered the ready queue.
  Clock::time_point receive(Rank source, std::span<std::byte> bytes);
  JobClock ask_parent_for_time();
  void tell_time(const JobClock& clock);

  Messenger& messenger_;
  std::vector<Rank> members_;
  Rank rank_;
  Rank size_;
  Rank parent_ = 0;
  Rank subtree_size_;
  std::vector<Subtree> children_;
};

}  // namespace landfall::replay
