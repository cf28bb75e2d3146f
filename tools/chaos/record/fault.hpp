#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "chaos/record/entries.hpp"

namespace landfall::chaos {

/// Something that was done to the job. A restart needs no entry: the new process records itself.
struct Fault {
  enum class Kind : std::uint8_t {
    kill,
    stop,
    leave,      ///< The ranks were asked to close their nodes.
    cut,        ///< Both ways.
    mute,       ///< Only what `ranks` send to `others` is lost.
    reset,      ///< Their connections.
    corrupt,    ///< What they send.
    reject,     ///< A cut that answers with resets.
    sever,      ///< Some of their connections, while the others and new ones pass.
    firewall,   ///< New connections, while older ones pass.
    dead_link,  ///< A cut of one link, with a detour left open. It excuses nothing.
  };

  Kind kind{};
  RankSet ranks = 0;
  RankSet others = ~RankSet{0};
  Micros start_us = 0;
  Micros end_us = 0;
  std::string detail{};  ///< For the reader. No rule depends on it.
  /// How long it took to make or to undo. For so long at each end, it may not have been in force.
  Micros ramp_us = 0;

  [[nodiscard]] bool is_cut() const {
    return kind == Kind::cut || kind == Kind::mute || kind == Kind::reject;
  }
  [[nodiscard]] bool harms_some_connections() const {
    return kind == Kind::sever || kind == Kind::firewall;
  }
  /// Whether messages must keep moving, or fail, even where no error can be demanded.
  [[nodiscard]] bool may_stall() const {
    return is_cut() || harms_some_connections() || kind == Kind::dead_link;
  }
  [[nodiscard]] bool lies_between(Rank a, Rank b) const {
    return a != b && ((has(ranks, a) && has(others, b)) || (has(ranks, b) && has(others, a)));
  }
};

std::vector<Rank> ranks_in(RankSet set);
std::string name_of(Fault::Kind kind);

/// One JSON array, as docs/internals/chaos.md shows. Throws, naming the entry, on one that is not
/// valid.
std::vector<Fault> read_faults(const std::filesystem::path& path);
void write_faults(const std::filesystem::path& path, const std::vector<Fault>& faults);

}  // namespace landfall::chaos
