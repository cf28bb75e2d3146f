// The experiments in which rank 0 asks, and times the answers.

#include <latch>
#include <memory>
#include <thread>

#include "traffic/wiring.hpp"

namespace landfall::programs {
namespace {

using namespace std::chrono_literals;

/// Rank 0 sends one question to every other rank, and each sends back `answers` messages.
class Exchange {
 public:
  Exchange(const Node& node, std::size_t question_bytes, std::size_t answer_bytes,
           std::size_t answers = 1)
      : node_(node),
        asks_(node.rank() == 0),
        bytes_out_(asks_ ? question_bytes : answer_bytes),
        sends_(asks_ ? node.size() - 1 : answers),
        inboxes_(asks_ ? answers * (node.size() - 1) : 1,
                 Bytes(asks_ ? answer_bytes : question_bytes)) {}

  /// On rank 0, the median time of `count` exchanges, each of which follows `quiet`.
  double median_us(std::size_t count, std::chrono::milliseconds quiet = 0ms) {
    std::vector<double> times_us(count);
    for (double& time_us : times_us) {
      if (asks_) std::this_thread::sleep_for(quiet);
      const Clock::time_point began = Clock::now();
      run_once();
      time_us = microseconds(Clock::now() - began);
      for (Bytes& inbox : inboxes_) verify(0, inbox);
    }
    return percentile(std::move(times_us), 50);
  }

 private:
  [[nodiscard]] Rank peer(std::size_t message) const {
    return asks_ ? 1 + message % (node_.size() - 1) : 0;
  }

  void run_once() {
    const auto pending = std::make_shared<std::latch>(sends_ + inboxes_.size());
    const auto send_all = [this, pending] {
      for (std::size_t i = 0; i < sends_; ++i) {
        node_.send(peer(i), 0, payload(0, bytes_out_),
                   on_success([pending] { pending->count_down(); }));
      }
    };
    for (std::size_t i = 0; i < inboxes_.size(); ++i) {
      node_.receive(peer(i), 0, inboxes_[i], on_success([this, pending, send_all] {
                      if (!asks_) send_all();
                      pending->count_down();
                    }));
    }
    if (asks_) send_all();
    pending->wait();
  }

  const Node& node_;
  bool asks_;
  std::size_t bytes_out_;
  std::size_t sends_;
  std::vector<Bytes> inboxes_;
};

/// How many times as long `count` messages take if each has eight more than `bytes`.
double step_ratio(const Node& node, std::size_t bytes, std::size_t count) {
  Exchange at(node, 8, bytes, count);
  Exchange above(node, 8, bytes + 8, count);
  std::vector<double> ratios(9);
  for (double& ratio : ratios) {
    const double base_us = at.median_us(5);
    ratio = above.median_us(5) / base_us;
  }
  return percentile(std::move(ratios), 50);
}

}  // namespace

Figures size_step(const Node& node) {
  Figures worst{{"step_ratio", 0}};
  for (const std::size_t count : {1, 32}) {
    for (std::size_t bytes = 4 << 10; bytes * count <= 2 << 20; bytes *= 2) {
      if (const double ratio = step_ratio(node, bytes, count); ratio > worst["step_ratio"]) {
        worst = {{"step_ratio", ratio}, {"bytes", bytes}, {"messages", count}};
      }
    }
  }
  return worst;
}

Figures after_pause(const Node& node) {
  Exchange exchange(node, 1 << 20, 1 << 20);
  exchange.median_us(30);
  // The baseline pauses briefly too, so that both begin on sleeping cores.
  return {{"baseline_us", exchange.median_us(5, 20ms)}, {"exchange_us", exchange.median_us(1, 1s)}};
}

Figures shallow_port(const Node& node) {
  Exchange exchange(node, 8, 64 << 10, std::max<Rank>(24 / (node.size() - 1), 1));
  const double deep_us = exchange.median_us(60, 2ms);
  if (node.rank() == 0) reshape_own_link(node, "10gbit", "256kb");
  return {{"baseline_us", deep_us}, {"exchange_us", exchange.median_us(40, 2ms)}};
}

}  // namespace landfall::programs
