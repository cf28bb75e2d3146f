#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/routes/route.hpp"

namespace landfall::protocol {

/// The Engine's copy of what the health thread has found out: each peer's route, and the stripes
/// that may carry its tiles as well.
class RouteTable {
 public:
  struct Choice {
    Route route{};
    LinkChoice link{};
  };

  explicit RouteTable(Rank self) : self_(self) {}

  void set_route(const wire::Member& peer, const Route& route);
  void add_stripe(const wire::Member& peer, const Route& route);
  void drop_stripes(Rank rank);

  [[nodiscard]] Route route_to(Rank rank, std::uint64_t life) const;
  /// Of the route and the stripes, the one with the fewest connections for tiles.
  [[nodiscard]] Choice choose_for_tiles(Rank rank, std::uint64_t life);

 private:
  struct Entry {
    std::uint64_t life = 0;
    std::vector<Choice> choices{};  ///< The route, and then the stripes.
  };

  Entry& entry_of(const wire::Member& peer);
  [[nodiscard]] const Entry* find(Rank rank, std::uint64_t life) const;

  Rank self_;
  std::map<Rank, Entry> entries_;  ///< A peer that has none has the direct route alone.
};

}  // namespace landfall::protocol
