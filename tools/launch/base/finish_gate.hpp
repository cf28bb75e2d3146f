#pragma once

#include <sys/stat.h>

#include <compare>
#include <cstdint>

#include "launch/base/recovery.hpp"
#include "membership/keeper.hpp"

// After `finish` or a final commit, nothing could make a result again. So every launcher's keeper
// holds those back until what the ranks have printed is safe. See docs/internals/output.md.
namespace landfall::launch {

class Ranks;

/// A view that asks for such a commit.
struct FinishingView {
  std::uint64_t stage = 0;
  std::uint64_t number = 0;

  static FinishingView of(const membership::Job& job) { return {job.stage(), job.view().number}; }
  auto operator<=>(const FinishingView&) const = default;
};

/// For the keeper of a launcher that supervises these ranks. A successor has taken over from
/// another host.
membership::KeeperSettings keeper_settings_for(Ranks& ranks, const Recovery& recovery,
                                               bool is_successor = false);

/// The variable by which a rank can tell that its standard output leads straight to a launcher.
inline constexpr const char* output_variable = "LANDFALL_OUTPUT";
/// The value of that variable for a pipe.
std::string name_of_pipe(const struct stat& pipe);
/// For a rank: whether its launcher's keeper waits for what it prints.
bool prints_to_its_launcher();

}  // namespace landfall::launch
