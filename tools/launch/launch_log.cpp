#include "launch/launch_log.hpp"

namespace landfall::launch {
namespace {

// A log that cannot be used, as when a rank has removed the job folder, must not end a healthy job.
// Errors then come later, and a replacement's `join` fails and gives the cause.

void if_possible(const std::function<void()>& step) {
  try {
    step();
  } catch (const Exception&) {  // NOLINT(bugprone-empty-catch): see above.
  }
}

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

LaunchLog::LaunchLog(const Options& launch, const membership::KeeperSettings& settings)
    : storage_(membership::storage_for_keeper(launch)) {
  auto keeper = std::make_unique<membership::Keeper>(launch, storage_, settings);
  address_ = keeper->address();
  thread_ = std::jthread(keep, std::move(keeper));
}

LaunchLog::LaunchLog(const std::string& job_dir, const ProcessSpec& keeper)
    : storage_(membership::storage_in_folder(job_dir)), process_(keeper) {}

void LaunchLog::retire(std::span<const Rank> ranks) {
  if (ranks.empty()) return;
  if_possible([&] { log_.end_ranks(membership::Entry::Kind::retire, ranks); });
  for (const Rank rank : ranks) {
    if (is_retired_by_others(rank)) last_retirements_[rank] = {job(), job()->changed_at(rank)};
  }
}

void LaunchLog::finish(std::span<const Rank> ranks) {
  if (!ranks.empty()) if_possible([&] { log_.end_ranks(membership::Entry::Kind::finish, ranks); });
}

void LaunchLog::give_up(Rank rank) {
  if_possible([&] { log_.close_vacancy(rank); });
}

void LaunchLog::refresh() {
  if_possible([&] { log_.refresh(); });
}

bool LaunchLog::is_retired_by_others(Rank rank) const {
  if (job() == nullptr || rank >= job()->size() || !job()->is_open(rank)) return false;
  const auto last = last_retirements_.find(rank);
  return last == last_retirements_.end() ||
         last->second != std::pair(job(), job()->changed_at(rank));
}

}  // namespace landfall::launch
