#include "chaos/workload/starvation_watch.hpp"

#include <map>
#include <string>
#include <utility>

namespace landfall::chaos {
namespace {

namespace fs = std::filesystem;

struct Account {
  Micros running_us = 0;
  Micros waiting_us = 0;
};

std::map<fs::path, Account> accounts_of_progress_threads() {
  std::map<fs::path, Account> accounts;
  std::error_code gone;
  for (fs::directory_iterator next("/proc/self/task", gone), end; next != end;
       next.increment(gone)) {
    std::string name;
    std::ifstream(next->path() / "comm") >> name;
    if (name != "lf-control" && name != "lf-health" && name != "lf-mover") continue;
    std::int64_t running_ns = 0;
    std::int64_t waiting_ns = 0;
    if (std::ifstream(next->path() / "schedstat") >> running_ns >> waiting_ns)
      accounts[next->path()] = {running_ns / 1000, waiting_ns / 1000};
  }
  return accounts;
}

}  // namespace

StarvationWatch::StarvationWatch(const fs::path& path)
    : log_(path), thread_([this](const std::stop_token& stop) { run(stop); }) {}

void StarvationWatch::run(const std::stop_token& stop) {
  constexpr std::chrono::milliseconds period{100};
  constexpr Micros least_waiting_for_each_running = 20;
  Micros looked_us = now_us();
  for (std::map<fs::path, Account> before; !stop.stop_requested();) {
    std::this_thread::sleep_for(period);
    const Micros last_look_us = std::exchange(looked_us, now_us());
    const auto accounts = accounts_of_progress_threads();
    const Micros time_us = now_us();
    for (const auto& [thread, account] : accounts) {
      // The kernel adds a wait once it has ended, which was at some time since the last look.
      const Micros waited_us = account.waiting_us - before[thread].waiting_us;
      const Micros ran_us = account.running_us - before[thread].running_us;
      if (waited_us >= second && waited_us >= least_waiting_for_each_running * ran_us)
        log_.append({last_look_us - waited_us, time_us, Starvation::Kind::seen});
      before[thread] = account;
    }
  }
}

}  // namespace landfall::chaos
