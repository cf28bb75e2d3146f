#include "launch/base/launch_log.hpp"

#include "bootstrap/background.hpp"
#include "bootstrap/directory/full_folder.hpp"
#include "launch/base/printing.hpp"
#include "launch/base/shared_copy.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

using Kind = membership::Entry::Kind;

constexpr std::chrono::milliseconds wait_period{50};
constexpr std::chrono::seconds time_for_the_keeper{5};

/// The user may have removed the folder of a suspended job, and started another there.
bool has_lost_its_folder(const Options& launch) {
  if (!membership::uses_folder(launch) || launch.job_id.empty()) return false;
  const std::string owner = contents_of(launch.job_dir + "/id");
  return !owner.empty() && owner != launch.job_id;
}

auto ending(Kind kind, std::span<const Rank> ranks, membership::Entry::Deaths deaths = {}) {
  return [=, own = std::vector(ranks.begin(), ranks.end())](membership::Log& log) {
    log.end_ranks(kind, own, deaths);
  };
}

void keep(const std::stop_token& stop, const Options& launch,
          std::unique_ptr<membership::Keeper> keeper, auto& copies) noexcept {
  for (bool was_full = false; !stop.stop_requested();) {
    copies.misses_a_part = keeper->misses_a_part();
    copies.are_awaited = keeper->awaits_copies();
    try {
      has_lost_its_folder(launch) ? std::this_thread::sleep_for(wait_period) : keeper->take_turn();
    } catch (const bootstrap::FullFolder& error) {
      if (!std::exchange(was_full, true)) {
        // On another thread, since nobody may be reading the errors.
        bootstrap::in_background("warn", wait_period, [text = std::string(error.what())] {
          print_whole(stderr, "landfall: " + text + "; the keeper waits until it can\n");
        });
      }
      std::this_thread::sleep_for(wait_period);
    } catch (const Exception&) {
      std::this_thread::sleep_for(wait_period);
    }
  }
}

}  // namespace

LaunchLog::LaunchLog(const Options& launch, const membership::KeeperSettings& settings,
                     std::shared_ptr<membership::Storage> storage)
    : storage_(storage ? std::move(storage) : membership::storage_for_keeper(launch)),
      launch_(launch) {
  auto keeper = std::make_unique<membership::Keeper>(launch, storage_, settings);
  address_ = keeper->address();
  port_ = keeper->port();
  std::packaged_task<void(const std::stop_token&)> task(
      [launch, keeper = std::move(keeper), copies = copies_](const std::stop_token& stop) mutable {
        keep(stop, launch, std::move(keeper), *copies);
      });
  keeper_end_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

LaunchLog::LaunchLog(const Options& launch, const ProcessSpec& keeper,
                     const std::string& shared_copy)
    : storage_(with_shared_copy(launch.job_dir, shared_copy)), launch_(launch), process_(keeper) {}

LaunchLog::~LaunchLog() {
  if (!thread_.request_stop() || !membership::uses_folder(launch_)) return;
  if (keeper_end_.wait_for(time_for_the_keeper) != std::future_status::ready) thread_.detach();
}

bool LaunchLog::use_log(const Step& step) try {
  lacked_room_ = false;
  if (is_given_up_) return false;
  if (!membership::uses_folder(launch_) || !is_still_wanted_) {
    step(*log_);
    return true;
  }
  auto done =
      bootstrap::in_background("use the log", wait_period, [log = log_, launch = launch_, step] {
        if (!has_lost_its_folder(launch)) step(*log);
      });
  for (auto waited = wait_period; done.wait_for(wait_period) != std::future_status::ready;) {
    if (is_still_wanted_(waited += wait_period)) continue;
    is_given_up_ = true;
    log_ = std::make_shared<membership::Log>(storage_);
    return false;
  }
  done.get();
  return true;
} catch (const bootstrap::FullFolder&) {
  lacked_room_ = true;
  return false;
} catch (const Exception&) {
  // A log that cannot be used, as when a rank has removed the job folder, must not end a healthy
  // job. Errors then come later, and a replacement's `join` fails and gives the cause.
  return false;
}

void LaunchLog::retire(std::span<const Rank> ranks, membership::Entry::Deaths deaths) {
  lacked_room_ = false;
  if (!ranks.empty()) use_log(ending(Kind::retire, ranks, deaths));
  for (const Rank rank : ranks) {
    if (is_retired_by_others(rank)) own_retirements_[rank] = retirement_of(rank);
  }
}

void LaunchLog::retire_process(const wire::Member& process) {
  if (!process.is_vacancy()) {
    use_log([process](membership::Log& log) {
      log.end({Kind::retire, {process}, membership::Entry::witnessed});
    });
  }
  const Rank rank = process.rank;
  if (is_retired_by_others(rank) && job()->roster()[rank].generation == process.generation)
    own_retirements_[rank] = retirement_of(rank);
}

void LaunchLog::plan(const std::vector<Rank>& ranks, membership::Plan::Step step,
                     membership::Plan::Deadline deadline) {
  use_log([=](membership::Log& log) { log.plan(ranks, step, deadline); });
}

void LaunchLog::finish(std::span<const Rank> ranks) {
  if (!ranks.empty()) owed_.emplace_back(ending(Kind::finish, ranks));
  enter_what_is_owed();
}

void LaunchLog::give_up(Rank rank) {
  owed_.emplace_back([rank](membership::Log& log) {
    log.end_ranks(Kind::retire, {&rank, 1});
    log.close_vacancy(rank);
  });
  enter_what_is_owed();
}

void LaunchLog::enter_what_is_owed() {
  while (!owed_.empty() && use_log(owed_.front())) owed_.pop_front();
}

bool LaunchLog::refresh() {
  enter_what_is_owed();
  const bool has_read = use_log([](membership::Log& log) {
    log.refresh();
    log.forget_details();
  });
  const bool is_sound = has_read || is_given_up_;
  if (job() == nullptr) return is_sound;
  std::erase_if(own_retirements_, [this](const auto& each) {
    return each.first >= job()->size() || each.second != retirement_of(each.first);
  });
  return is_sound;
}

bool LaunchLog::is_retired_by_others(Rank rank) const {
  if (job() == nullptr || rank >= job()->size() || !job()->is_open(rank)) return false;
  const auto last = own_retirements_.find(rank);
  return last == own_retirements_.end() || last->second != retirement_of(rank);
}

LaunchLog::Retirement LaunchLog::retirement_of(Rank rank) const {
  return {log_->jobs().size(), job()->changed_at(rank)};
}

}  // namespace landfall::launch
