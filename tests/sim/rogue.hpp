#pragma once

#include "tests/sim/checkers/history.hpp"

namespace landfall::sim {

/// Pits an engine against a member of its job that sends well-sealed nonsense. Any bytes make a
/// script: frames for the rogue, posts for the engine's application, and waits. Whatever happens,
/// the engine must keep to its budget and its buffers, and complete everything when it closes.
std::vector<Violation> play_rogue(std::span<const std::byte> script, std::string* trace = nullptr);

}  // namespace landfall::sim
