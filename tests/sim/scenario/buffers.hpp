#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "tests/sim/checkers/history.hpp"

namespace landfall::sim {

/// The memory that applications lend to operations. Once it has been given back, a read by a
/// socket or a write by anything is a violation, and under the address sanitizer so is any read.
class Buffers {
 public:
  static constexpr std::size_t max_bytes = 3 << 20;

  explicit Buffers(Verdict& verdict) : verdict_(verdict) {}
  ~Buffers();

  /// Whether these are exactly the bytes of that send.
  static bool carries(std::span<const std::byte> bytes, const Record& send);

  std::span<std::byte> lend(const Record& record);
  /// Notes in the record of a receive what its buffer holds.
  void take_back(Record& record);
  void note_touch(const iovec& memory);
  /// How far into a lent buffer that memory ends, or 0 if it is in none.
  [[nodiscard]] std::size_t reach_of(const iovec& memory) const;
  void check_untouched();

 private:
  struct Loan {
    const Record* record;
    std::vector<std::byte> bytes;
  };

  static std::span<const std::byte> message_of(const Record& send);

  Verdict& verdict_;
  absl::flat_hash_map<std::size_t, Loan> lent_;
  absl::btree_map<const std::byte*, Loan> returned_;
};

}  // namespace landfall::sim
