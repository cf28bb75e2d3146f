#include "net/health_loop.hpp"

#include <sys/eventfd.h>
#include <sys/socket.h>

#include <ctime>

#include "net/progress_thread.hpp"
#include "os/socket.hpp"

namespace landfall::net {

using protocol::health_loop;

HealthLoop::HealthLoop(const protocol::Config& config, Network& network,
                       protocol::SharedState& shared, std::span<const wire::Member> roster,
                       Watchdog& watchdog, Function<void(EngineNotice)> tell_engine)
    : network_(network),
      watchdog_(watchdog),
      tell_engine_(std::move(tell_engine)),
      health_(config, *this, shared, roster) {
  refill_reserve();
}

void HealthLoop::start(const Placement& cores) {
  thread_ = start_progress_thread(health_loop, cores, [this] { run(); });
}

void HealthLoop::run() {
  Poller& poller = network_.poller(health_loop);
  for (bool is_first = true; !health_.is_finished() && !stopping_; is_first = false) {
    const auto events = poller.wait(!is_first);
    health_.begin_turn();
    commands_.take().run_all();
    for (const epoll_event& event : events) {
      if (event.data.u64 == Network::listener_token) {
        health_.handle_listener();
      } else {
        health_.handle_socket(event.data.u64, is_readable(event));
      }
    }
    health_.end_turn();
    watchdog_.look();
    refill_reserve();
    poller.wake_by(health_.deadline(), os::ElapsedClock::now());
  }
  reserve_.clear();
}

void HealthLoop::submit(Function<void(protocol::Health&)> command, bool is_urgent) {
  if (stopping_) return;
  commands_.push(Batch(Job::from([this, command = std::move(command)]() mutable {
    if (!stopping_) abort_on_exception([&] { command(health_); });
  })));
  if (is_urgent) network_.poller(health_loop).wake();
}

void HealthLoop::stop() {
  stopping_ = true;
  network_.poller(health_loop).wake();
  if (thread_.joinable()) thread_.join();
  commands_.take().run_all();
}

protocol::Opened HealthLoop::dial(const wire::Endpoint& endpoint) {
  return open_with_reserve([&] { return network_.dial(endpoint, os::Packets::small); });
}

protocol::Opened HealthLoop::accept() {
  return open_with_reserve([&] { return network_.accept(); });
}

protocol::Opened HealthLoop::open_with_reserve(absl::FunctionRef<protocol::Opened()> open) {
  refill_reserve();
  protocol::Opened opened = open();
  if (opened.error != EMFILE || reserve_.empty()) return opened;
  is_lending_ = true;
  reserve_.pop_back();
  return open();
}

void HealthLoop::refill_reserve() {
  while (reserve_.size() < reserved_descriptors) {
    os::Descriptor placeholder(eventfd(0, EFD_CLOEXEC));
    if (!placeholder) return;
    reserve_.push_back(std::move(placeholder));
  }
  is_lending_ = false;
}

/// With SO_REUSEADDR only a listener is in the way, and this is not in a replacement's.
bool HealthLoop::is_vacant(const wire::Endpoint& endpoint) { return os::is_vacant(endpoint); }

protocol::Duration HealthLoop::cpu_time() {
  return std::chrono::duration<std::clock_t, std::ratio<1, CLOCKS_PER_SEC>>(std::clock());
}

wire::Nonce HealthLoop::random_nonce() { return wire::random_nonce(); }

}  // namespace landfall::net
