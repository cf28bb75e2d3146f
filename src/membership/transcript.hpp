#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "membership/entry.hpp"

namespace landfall::membership {

/// A call carries about so much of a log at most, so that none takes longer as the log grows.
inline constexpr std::size_t piece_bytes = 128 << 10;

/// The entries that concern one job, from its founding on. It is all that the job's ranks copy, so
/// what other stages add to the log cannot clash with their copies.
class Transcript {
 public:
  void add(const Entry& entry);

  [[nodiscard]] std::uint64_t length() const { return entries_.size(); }
  /// Of so many entries, which is `length` at most. Any difference there gives another.
  [[nodiscard]] std::uint64_t digest(std::uint64_t length) const { return digests_.at(length); }
  [[nodiscard]] bool begins_with(std::uint64_t length, std::uint64_t digest) const {
    return length < digests_.size() && digests_[length] == digest;
  }
  [[nodiscard]] Entry at(std::uint64_t index) const;
  /// Encoded entries from that index on, until there are `enough_bytes`.
  [[nodiscard]] std::string bytes_from(std::uint64_t index,
                                       std::size_t enough_bytes = piece_bytes) const;

 private:
  std::deque<std::string> entries_;
  std::deque<std::uint64_t> digests_{0};
};

}  // namespace landfall::membership
