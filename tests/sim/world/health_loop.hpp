#pragma once

#include "protocol/health/health.hpp"
#include "tests/sim/world/network.hpp"

namespace landfall::sim {

/// Drives Health as net::HealthLoop does.
class HealthLoop final : public protocol::HealthHost {
 public:
  using EngineNotice = Function<void(protocol::HealthClient&)>;

  /// `loops` are all of the process's, and are to end with this one's.
  HealthLoop(Network& network, Station& station, const std::vector<Loop*>& loops,
             const protocol::Config& config, protocol::SharedState& shared,
             std::span<const wire::Member> roster, Function<void(EngineNotice)> tell_engine);

  Loop& loop() { return loop_; }
  void handle_call() {
    if (has_callers()) loop_.wake();
  }
  void submit(Function<void(protocol::Health&)> command, bool is_urgent);

  protocol::Opened dial(const wire::Endpoint& endpoint) override {
    return network_.dial(station_, loops_, endpoint, reserve);
  }
  protocol::Opened dial_for_data(const wire::Endpoint& endpoint) override {
    return network_.dial(station_, loops_, endpoint);
  }
  protocol::Opened accept() override { return Network::accept(station_, loops_, reserve); }
  void set_accepting(bool accepting) override { accepting_ = accepting; }
  bool is_out_of_descriptors() override { return station_.is_out_of_descriptors(1); }
  bool is_vacant(const wire::Endpoint& endpoint) override {
    return network_.listener_at(endpoint) == nullptr;
  }
  void tell_engine(EngineNotice notice) override { tell_engine_(std::move(notice)); }
  Time clock() override { return network_.world.now(); }
  Duration cpu_time() override { return station_.cpu_time; }
  wire::Nonce random_nonce() override { return nonce_from(network_.world.random); }

  static wire::Nonce nonce_from(Random& random) {
    return std::bit_cast<wire::Nonce>(std::array{random.next(), random.next()});
  }

 private:
  static constexpr std::uint32_t reserve = 2;

  [[nodiscard]] bool has_callers() const { return accepting_ && !station_.backlog.empty(); }
  void take_turn(const Loop::Events& events);

  Network& network_;
  Station& station_;
  const std::vector<Loop*>& loops_;
  Function<void(EngineNotice)> tell_engine_;
  bool accepting_ = false;
  Loop loop_;
  protocol::Health health_;
  std::vector<Function<void(protocol::Health&)>> commands_;
};

}  // namespace landfall::sim
