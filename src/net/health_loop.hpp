#pragma once

#include <atomic>
#include <cerrno>
#include <vector>

#include "landfall/job_stack.hpp"
#include "net/network.hpp"
#include "net/placement.hpp"
#include "net/watchdog.hpp"
#include "os/elapsed_clock.hpp"
#include "os/thread.hpp"
#include "protocol/health/health.hpp"

namespace landfall::net {

/// The thread that runs Health and the Watchdog. It shares no lock with the other loops, and
/// touches none of the application's memory.
class HealthLoop final : public protocol::HealthHost {
 public:
  using EngineNotice = Function<void(protocol::HealthClient&)>;

  HealthLoop(const protocol::Config& config, Network& network, protocol::SharedState& shared,
             std::span<const wire::Member> roster, Watchdog& watchdog,
             Function<void(EngineNotice)> tell_engine);
  ~HealthLoop() { stop(); }

  void start(const Placement& cores);
  /// For the control loop.
  void submit(Function<void(protocol::Health&)> command, bool is_urgent);
  void stop();

  protocol::Opened dial(const wire::Endpoint& endpoint) override;
  protocol::Opened dial_for_data(const wire::Endpoint& endpoint) override {
    return network_.dial(endpoint);
  }
  protocol::Opened accept() override;
  void set_accepting(bool accepting) override {
    network_.set_accepting(protocol::health_loop, accepting);
  }
  bool is_out_of_descriptors() override { return reserve_.size() < reserved_descriptors; }
  bool is_vacant(const wire::Endpoint& endpoint) override;
  void tell_engine(EngineNotice notice) override { tell_engine_(std::move(notice)); }
  protocol::Time clock() override { return os::ElapsedClock::look_for_gaps(); }
  protocol::Duration cpu_time() override;
  wire::Nonce random_nonce() override;

  /// For the control loop, which must not keep a descriptor that the reserve has lent.
  [[nodiscard]] protocol::Opened unless_reserved(protocol::Opened opened) const {
    if (opened.socket && is_lending_) return {.error = EMFILE};
    return opened;
  }

  /// These are held open, so that an application that uses up the rest cannot jam the listener.
  static constexpr std::size_t reserved_descriptors = 2;

 private:
  void run();
  protocol::Opened open_with_reserve(absl::FunctionRef<protocol::Opened()> open);
  void refill_reserve();

  Network& network_;
  Watchdog& watchdog_;
  Function<void(EngineNotice)> tell_engine_;
  protocol::Health health_;
  std::vector<os::Descriptor> reserve_;
  std::atomic<bool> is_lending_{false};
  JobStack commands_;
  std::atomic<bool> stopping_{false};
  os::Thread thread_;
};

}  // namespace landfall::net
