#include "protocol/base/forwarder.hpp"

#include <atomic>
#include <mutex>

#include "protocol/base/list.hpp"
#include "protocol/base/resumer.hpp"

namespace landfall::protocol {
namespace {

struct Loose {
  std::uint64_t number = 0;  ///< 0 unless it is in the list.
  ListHook by_age{};
};

std::mutex loose_mutex;
std::atomic<std::uint64_t> newest_number = 0;

/// Oldest first. It is never destroyed, since a static object may own a callback.
List<Loose, &Loose::by_age>& all_loose() {
  static auto* const list = new List<Loose, &Loose::by_age>;
  return *list;
}

void enlist(Loose& loose) {
  const std::lock_guard lock(loose_mutex);
  all_loose().push_back(loose);
  loose.number = ++newest_number;
}

void delist(Loose& loose) {
  if (std::exchange(loose.number, 0) == 0) return;
  const std::lock_guard lock(loose_mutex);
  loose.by_age.unlink();
}

}  // namespace

struct Forwarder::State {
  Callback callback;
  Loose loose{};
};

Forwarder::Forwarder(Callback callback, bool is_loose, void (*leave_unheard)(const Error&))
    : state_(new State{std::move(callback)}), leave_unheard_(leave_unheard) {
  if (is_loose) enlist(state_->loose);
}

Forwarder::Forwarder(Forwarder&&) noexcept = default;

Forwarder::~Forwarder() {
  if (state_) delist(state_->loose);
}

void Forwarder::operator()(Completion done) {
  delist(state_->loose);
  if (!done.ok()) leave_unheard_(done.error);
  state_->callback(std::move(done));
}

std::uint64_t Forwarder::note_post(const Callback& callback) {
  // Whichever thread made the forwarder, that happened before the post of a callback that has it.
  const std::uint64_t newest = newest_number.load(std::memory_order_relaxed);
  if (newest == 0) return 0;
  if (const auto* const forwarder = callback.target<Forwarder>()) {
    delist(forwarder->state_->loose);
    return 0;
  }
  const std::thread::id sleeper = callback.sleeper();
  const bool is_the_programs = callback &&
                               (sleeper == std::thread::id() || sleeper == detail::no_sleeper()) &&
                               callback.target<Resumer>() == nullptr;
  return is_the_programs ? newest : 0;
}

bool Forwarder::may_be_in(const Callback& callback, std::uint64_t newest) {
  if (newest == 0) return callback.target<Forwarder>() != nullptr;
  const std::lock_guard lock(loose_mutex);
  return !all_loose().empty() && all_loose().front().number <= newest;
}

}  // namespace landfall::protocol
