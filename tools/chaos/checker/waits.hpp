#pragma once

#include <map>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {

/// What an operation may rightly wait for, apart from the faults between its own ranks.
class Waits {
 public:
  explicit Waits(const Inquiry& inquiry);

  /// A receive's send, or a send's receive. Its `life` is null if there is none.
  [[nodiscard]] Posted other_half(Posted posted) const;
  /// From when on both halves were posted, so that it needed no worker. `never` if it needed one to
  /// the end, as a collective, a get or a message for a handler does.
  [[nodiscard]] Micros met_us(Posted posted) const;
  /// When other senders' half-arrived messages may have held all the room or the receives that
  /// `send` needs. They do so until they move again, or their senders are lost.
  const std::vector<Span>& rivals_troubles(Posted send);

 private:
  const Inquiry& inquiry_;
  absl::flat_hash_map<MessageId, Posted> receives_;
  std::map<std::pair<Rank, RankSet>, std::vector<Span>> rivals_troubles_;
};

}  // namespace landfall::chaos
