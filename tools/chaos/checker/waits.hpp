#pragma once

#include <map>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {

/// Whether it is a send that no receive was planned for.
bool is_for_a_service(const Operation& operation);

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
  /// The late turns that can have kept a send to a service waiting: those around each step that
  /// brought it nearer. A worker that is late, but makes room time and again, accounts for no more.
  [[nodiscard]] std::vector<Span> turns_awaited(Posted send) const;

 private:
  [[nodiscard]] std::vector<Micros> steps_towards(Posted send, const Life& receiver) const;

  const Inquiry& inquiry_;
  absl::flat_hash_map<MessageId, Posted> receives_;
  /// The receives of each process's services, in the order of their completions.
  std::map<std::pair<const Life*, Tag>, std::vector<const Operation*>> served_;
  std::map<std::pair<Rank, RankSet>, std::vector<Span>> rivals_troubles_;
};

}  // namespace landfall::chaos
