#include "checkpoint/disk.hpp"

#include "node/inner_posts.hpp"

namespace landfall::checkpoint {

using namespace std::chrono_literals;

void Disk::run(const std::string& path, Function<void(Errand&)> work) {
  if (!thread_) thread_ = std::make_shared<store::SideThread>("lf-disk");
  const auto errand = std::make_shared<Errand>();
  errand->reach(path);
  const auto start = [&](Callback done) {
    thread_->run_at({}, [errand, work = std::move(work), done = std::move(done)]() mutable {
      done({.error = error_of([&] { work(*errand); })});
    });
  };

  Clock::time_point warned_of{};
  const auto warn_if_stuck = [&] {
    const auto [file, since] = errand->progress();
    const Clock::time_point now = Clock::now();
    if (now - since >= detail::warn_after_of(node_) && std::exchange(warned_of, since) != since) {
      detail::log_warning(
          node_, fmt::format("the checkpoints of all members wait for the disk of rank {}, which "
                             "has been busy with {} for {} s",
                             node_.rank(), file, (now - since) / 1s));
    }
    return now + 1s;
  };

  try {
    waiter_.await_in_view(start, warn_if_stuck);
  } catch (...) {
    errand->abandon();
    // The thread ends by itself, if ever its work does.
    const auto thread = std::move(thread_);
    thread->run_at({}, [thread] {});
    throw;
  }
}

}  // namespace landfall::checkpoint
