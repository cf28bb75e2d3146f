#pragma once

#include <algorithm>
#include <cstdint>

namespace landfall::protocol {

/// What a receiver knows of the chunks of one message that their sender may have *lent* to its
/// kernel, in place of a copy.
///
/// The kernel reads such pages late, perhaps after the send has failed and its program has written
/// to them again. A checksum cannot rule that out: blocks that end in their own CRC all have the
/// same one. But a sender answers a grant with the message's bytes only while the send is pending.
/// So each chunk *vouches* for the lent ones that had arrived when it was granted.
class Loans {
 public:
  /// Of one chunk, from its grant on.
  struct Terms {
    bool may_be_lent = false;
    std::uint32_t vouches_for = 0;
  };

  [[nodiscard]] Terms terms(bool would_lend) const {
    return {would_lend && !has_spoilt_, arrived_};
  }
  void note_delivery(Terms terms) {
    vouched_ = std::max(vouched_, terms.vouches_for);
    if (terms.may_be_lent) ++arrived_;
  }
  /// A lent chunk did not match its checksum. If the message arrives all the same, the path did it.
  void note_spoilt() { has_spoilt_ = true; }

  [[nodiscard]] bool are_vouched_for() const { return vouched_ == arrived_; }
  [[nodiscard]] bool has_spoilt() const { return has_spoilt_; }

 private:
  std::uint32_t arrived_ = 0;
  std::uint32_t vouched_ = 0;
  bool has_spoilt_ = false;
};

}  // namespace landfall::protocol
