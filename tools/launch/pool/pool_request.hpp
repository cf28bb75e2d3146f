#pragma once

#include <functional>
#include <optional>
#include <string>

#include "launch/base/notebook.hpp"
#include "launch/base/place.hpp"
#include "launch/link/link.hpp"

// What `landfall drain` and `landfall add` ask of a supervisor. They repeat the request until it is
// settled, so it outlives any connection and any supervisor.
namespace landfall::launch {

struct PoolRequest {
  enum class Kind : std::uint8_t {
    drain,
    add,
    enlist,  ///< An agent that the user has started on an unlisted host asks for a place.
  };

  std::uint64_t id = 0;
  Kind kind = Kind::drain;
  std::string hosts{};  ///< As a hosts file has them.
  std::uint64_t within_ms = 0;
  /// The id of the ranks, as the command's folder has it. A later job may have the same secret.
  std::string job{};
  bool knows_its_rack = false;  ///< An agent that enlists has LANDFALL_RACK.

  static auto fields(auto& m) {
    return std::tie(m.id, m.kind, m.hosts, m.within_ms, m.job, m.knows_its_rack);
  }
};

struct PoolAnswer {
  enum class State : std::uint8_t { pending, done, failed };

  State state = State::pending;
  std::string text{};
  Place place = 0;  ///< For `enlist`.

  static auto fields(auto& m) { return std::tie(m.state, m.text, m.place); }
};

/// Returns once the request is done, and throws the cause if it fails. `call` gives a connection to
/// the present supervisor, if one answers.
PoolAnswer ask_pool(PoolRequest request, const std::function<std::optional<Carrier>()>& call);

}  // namespace landfall::launch
