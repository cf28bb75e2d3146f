#include "launch/host_probes.hpp"

#include <fmt/format.h>

#include "launch/keeper.hpp"

namespace landfall::launch {
namespace {

/// It covers the first three of TCP's attempts to connect. Later ones are further apart.
constexpr std::chrono::milliseconds time_for_a_probe{3900};

}  // namespace

bool HostProbes::has_answered(const Command& command, Clock::time_point since) {
  const auto file = guardian_.scratch() / fmt::format("probe.{}", probes_.size());
  Probe& probe = probes_.try_emplace(command, Probe{file}).first->second;
  if (probe.process && contents_of(probe.answer).find(keeper::is_there) != std::string::npos) {
    probe.answered_at = probe.began_at;
    std::erase_if(lingering_, [](const auto& process) { return process->own_exit().has_value(); });
    lingering_.push_back(std::move(probe.process));
  }
  if (probe.answered_at > since) return true;
  if (Clock::now() - probe.began_at < time_for_a_probe) return false;
  probe.process.reset();
  std::filesystem::remove(probe.answer);
  probe.began_at = Clock::now();
  probe.process = std::make_unique<Process>(ProcessSpec{.command = command,
                                                        .output = probe.answer,
                                                        .errors = "/dev/null",
                                                        .registry = guardian_.registry()});
  return false;
}

}  // namespace landfall::launch
