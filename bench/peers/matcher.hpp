#pragma once

#include <list>
#include <optional>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "bench/peers/transport.hpp"

namespace landfall::bench {

/// Pairs arrivals with receives in constant time, for a peer that cannot do so itself.
template <typename Arrival>
class Matcher {
 public:
  /// Returns the oldest arrival for `receive`, or else keeps the receive.
  std::optional<Arrival> post(Operation& receive) {
    const Key key{receive.peer, receive.short_tag()};
    std::optional<Arrival> arrival = take(arrivals_, key);
    if (!arrival) receives_[key].push_back(&receive);
    return arrival;
  }

  /// Returns the oldest receive for `arrival`, or else null, having moved the arrival away.
  Operation* arrive(Rank source, std::uint32_t short_tag, Arrival& arrival) {
    const std::optional<Operation*> receive = take(receives_, {source, short_tag});
    if (!receive) arrivals_[{source, short_tag}].push_back(std::move(arrival));
    return receive.value_or(nullptr);
  }

 private:
  using Key = std::pair<Rank, std::uint32_t>;
  template <typename T>
  using Queues = absl::flat_hash_map<Key, std::list<T>>;

  template <typename T>
  static std::optional<T> take(Queues<T>& queues, const Key& key) {
    const auto found = queues.find(key);
    if (found == queues.end()) return std::nullopt;
    std::optional<T> oldest = std::move(found->second.front());
    found->second.pop_front();
    if (found->second.empty()) queues.erase(found);
    return oldest;
  }

  Queues<Operation*> receives_;
  Queues<Arrival> arrivals_;
};

}  // namespace landfall::bench
