#include "launch/host_probes.hpp"

#include <fmt/format.h>

#include "launch/keeper.hpp"

namespace landfall::launch {
namespace {

/// TCP's first three attempts to connect fall within this time. Later ones are further apart.
constexpr std::chrono::milliseconds attempt_period{3900};
/// They overlap, since a login may be slow.
constexpr std::size_t most_attempts = 3;

}  // namespace

bool HostProbes::has_answered(const Command& command, Clock::time_point since) {
  const auto file = guardian_.scratch() / fmt::format("probe.{}", probes_.size());
  Probe& probe = probes_.try_emplace(command, Probe{file}).first->second;
  if (Clock::now() - probe.began_at > 2 * attempt_period) {
    probe.attempts.clear();
  } else if (!probe.attempts.empty() &&
             contents_of(probe.answer).find(keeper::is_there) != std::string::npos) {
    probe.answered_at = Clock::now();
    std::erase_if(lingering_, [](const auto& process) { return process->own_exit().has_value(); });
    for (auto& attempt : std::exchange(probe.attempts, {}))
      lingering_.push_back(std::move(attempt));
  }
  if (probe.answered_at > since) return true;
  const bool has_failed = !probe.attempts.empty() && probe.attempts.back()->wait_for({});
  if (Clock::now() - probe.began_at < (has_failed ? attempt_period / 2 : attempt_period))
    return false;
  if (probe.attempts.empty()) std::filesystem::remove(probe.answer);
  if (probe.attempts.size() == most_attempts) probe.attempts.erase(probe.attempts.begin());
  probe.attempts.push_back(
      std::make_unique<Process>(ProcessSpec{.command = command,
                                            .output = probe.answer,
                                            .errors = "/dev/null",
                                            .registry = guardian_.registry()}));
  probe.began_at = Clock::now();
  return false;
}

}  // namespace landfall::launch
