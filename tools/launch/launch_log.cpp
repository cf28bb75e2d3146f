#include "launch/launch_log.hpp"

#include "membership/keeper.hpp"

namespace landfall::launch {
namespace {

// A log that cannot be used, as when a rank has removed the job folder, must not end a healthy job.
// Errors then come later, and a replacement's `join` fails and gives the cause.

void keep(const std::stop_token& stop, std::unique_ptr<membership::Keeper> keeper) {
  while (!stop.stop_requested()) {
    try {
      keeper->take_turn();
    } catch (const Exception&) {
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
  }
}

}  // namespace

LaunchLog::LaunchLog(const Options& launch, std::uint16_t port)
    : storage_(membership::storage_for_keeper(launch)) {
  auto keeper = std::make_unique<membership::Keeper>(launch, storage_, port);
  address_ = keeper->address();
  thread_ = std::jthread(keep, std::move(keeper));
}

LaunchLog::LaunchLog(const std::string& job_dir, const ProcessSpec& keeper)
    : storage_(membership::storage_in_folder(job_dir)), process_(keeper) {}

void LaunchLog::enter(membership::Entry::Kind kind, std::span<const Rank> ranks) {
  try {
    if (!ranks.empty()) log_.end_ranks(kind, ranks);
  } catch (const Exception&) {  // NOLINT(bugprone-empty-catch): see above.
  }
}

}  // namespace landfall::launch
