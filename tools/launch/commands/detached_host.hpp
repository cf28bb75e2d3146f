#pragma once

#include <filesystem>

#include "launch/link/agent_setup.hpp"
#include "launch/link/link.hpp"

namespace landfall::launch {

/// The other end of `start_detached` and `attach`, on one of the job's hosts.
void attend_to_detached(const AgentSetup& setup, Carrier& carrier);
/// Of a job that never got under way, so that the user can try again.
void remove_files(const std::filesystem::path& folder);

}  // namespace landfall::launch
