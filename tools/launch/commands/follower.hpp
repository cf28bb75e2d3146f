#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/link/agent_setup.hpp"

namespace landfall::launch {

/// Of the hosts that `landfall add` has given the job from this folder, one to a line.
inline constexpr const char* added_file = "added";

void take_in_added(const std::filesystem::path& folder, std::vector<std::string>& logins);

struct Followed {
  std::optional<int> status;  ///< Empty if no host is left to ask.
  bool is_untouched = true;   ///< The other end has not begun its errand.
  std::string excuse;  ///< What a host that could not tell has said, unless it was the only one.
  std::map<std::string, std::uint64_t> printed;  ///< As in `AgentSetup`.
};

/// The user's end of an errand. It asks the setup's logins in turn, and follows the first that
/// can tell.
Followed follow(AgentSetup setup, std::filesystem::path own_folder);

}  // namespace landfall::launch
