#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "membership/entry.hpp"

namespace landfall::membership {

/// A message carries about so much of a log at most, so that none takes longer as the log grows.
inline constexpr std::size_t piece_bytes = 128 << 10;
/// A superseded commit is remembered while it is among so many of its job's newest entries.
inline constexpr std::uint64_t remembered_commits = 256;

/// The entries that concern one job, from its founding on. It is all that the job's ranks copy, so
/// what other stages add to the log cannot clash with their copies.
///
/// An old commit that another follows at once is dropped, and only counted. So no digest depends on
/// such a commit but its own, and copies agree whichever of those each has dropped.
class Transcript {
 public:
  void add(const Entry& entry);

  [[nodiscard]] std::uint64_t length() const { return items_.empty() ? 0 : items_.back().end; }
  /// Of so many entries, which is `length` at most.
  [[nodiscard]] std::uint64_t digest(std::uint64_t length) const;
  [[nodiscard]] bool begins_with(std::uint64_t length, std::uint64_t digest) const;
  /// Or what stands in for the dropped commits from there on.
  [[nodiscard]] Entry at(std::uint64_t index) const;
  /// Encoded entries from that index on, until there are `enough_bytes`. The last is no stand-in.
  [[nodiscard]] std::string bytes_from(std::uint64_t index,
                                       std::size_t enough_bytes = piece_bytes) const;

 private:
  struct Item {
    std::uint64_t end;  ///< The length up to and with it.
    std::uint64_t digest;
    Entry::Kind kind;
    std::string bytes;  ///< Empty for dropped commits.
  };

  [[nodiscard]] std::deque<Item>::const_iterator find(std::uint64_t index) const;
  void drop_old_commits();

  std::deque<Item> items_;
  wire::Member founder_{};
  std::size_t old_items_ = 0;  ///< So many have been looked at for that.
};

}  // namespace landfall::membership
