// Times 4 KB messages through the C and the C++ interface, in alternate rounds on one pair of
// nodes:
//
//   landfall run -n 2 -- bench_c_interface

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <array>
#include <semaphore>
#include <thread>

#include "bench/layers/timing.hpp"
#include "landfall/c_handles.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::bench {
namespace {

using namespace std::chrono_literals;

struct Record {
  Clock::time_point sent_at;
  std::array<std::byte, 4096 - sizeof(Clock::time_point)> rest{};
};

/// Rank 0 sends `total` records and rank 1 receives them. All callbacks run on one worker.
class Flow {
 public:
  Flow(const Node& node, bool through_c, std::size_t in_flight, std::size_t total)
      : node_(node), through_c_(through_c), slots_(in_flight, {this}), unfinished_(total) {}

  /// Each completion posts the next operation.
  double messages_per_second() {
    const auto total = static_cast<double>(unfinished_);
    meet(node_);
    const auto start = Clock::now();
    fill_slots();
    finished_.acquire();
    return total / seconds_since(start);
  }

  /// At 2,000 records a second: from each send to the start of its receive's callback, on rank 1.
  std::vector<double> waits_us() {
    const std::size_t total = unfinished_;
    timed_ = true;
    waits_us_.reserve(total);
    if (node_.rank() == 1) fill_slots();
    meet(node_);
    const auto start = Clock::now();
    for (std::size_t i = 0; i < total && node_.rank() == 0; ++i) {
      std::this_thread::sleep_until(start + i * 500us);
      slots_[i].record.sent_at = Clock::now();
      post(slots_[i]);
    }
    finished_.acquire();
    return waits_us_;
  }

 private:
  struct Slot {
    Flow* flow;
    Record record{};
  };

  void fill_slots() {
    unposted_ = unfinished_ - slots_.size();
    for (Slot& slot : slots_) post(slot);
  }

  void post(Slot& slot) {
    if (through_c_) {
      post_through_c(slot);
      return;
    }
    const auto callback = [&slot](const Completion& done) { slot.flow->finish(slot, done.ok()); };
    if (node_.rank() == 0) {
      node_.send(1, 0, {&slot.record, sizeof(Record)}, callback);
    } else {
      node_.receive(0, 0, {&slot.record, sizeof(Record)}, callback);
    }
  }

  void post_through_c(Slot& slot) {
    const auto callback = [](void* context, const landfall_completion* done) {
      Slot& slot = *static_cast<Slot*>(context);
      slot.flow->finish(slot, done->code == landfall_ok);
    };
    const landfall_channel* channel = c_channel(node_);
    if (node_.rank() == 0) {
      landfall_send(channel, 1, 0, &slot.record, sizeof(Record), callback, &slot, nullptr);
    } else {
      landfall_receive(channel, landfall_only(0), 0, &slot.record, sizeof(Record), callback, &slot,
                       nullptr);
    }
  }

  void finish(Slot& slot, bool ok) {
    if (!ok) throw std::runtime_error("a transfer failed");
    if (timed_) waits_us_.push_back(1e6 * seconds_since(slot.record.sent_at));
    if (unposted_ > 0) {
      --unposted_;
      post(slot);
    }
    if (--unfinished_ == 0) finished_.release();
  }

  const Node& node_;
  bool through_c_;
  bool timed_ = false;
  std::vector<Slot> slots_;
  std::size_t unposted_ = 0;
  std::size_t unfinished_;
  std::vector<double> waits_us_;
  std::binary_semaphore finished_{0};
};

/// `measure(through_c)` gives one round's figure.
template <typename Measure>
void compare(const Node& node, std::string_view name, unsigned rounds, Measure measure) {
  std::array<std::vector<double>, 2> figures;
  for (unsigned round = 0; round < rounds; ++round) {
    const bool c_first = round % 2 == 0;
    for (const bool through_c : {c_first, !c_first})
      figures[through_c].push_back(measure(through_c));
  }
  if (node.rank() != 1) return;
  const auto spread = [](const std::vector<double>& all) {
    return fmt::format("{:.1f} ({:.1f} to {:.1f})", quantile(all, 0.5), quantile(all, 0.25),
                       quantile(all, 0.75));
  };
  fmt::print("{}: C++ {}, C {}, ratio {:.3f}\n", name, spread(figures[0]), spread(figures[1]),
             quantile(figures[1], 0.5) / quantile(figures[0], 0.5));
}

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) try {
  using namespace landfall::bench;
  unsigned rounds = 21;
  CLI::App app("Compares the C and C++ interfaces: medians and quartiles of the rounds");
  app.add_option("--rounds", rounds)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  landfall::ThreadPool pool(1, landfall::WorkerClass::normal);
  const auto node = landfall::Node::join(landfall::Options::from_environment(), pool);
  if (node.size() != 2) throw std::invalid_argument("this benchmark needs 2 ranks");
  compare(node, "thousand messages a second", rounds, [&](bool through_c) {
    return Flow(node, through_c, 1'000, 100'000).messages_per_second() / 1e3;
  });
  for (const double share : {0.5, 0.99}) {
    compare(node, fmt::format("wait in us, quantile {}", share), rounds, [&](bool through_c) {
      return quantile(Flow(node, through_c, 1'000, 1'000).waits_us(), share);
    });
  }
} catch (const std::exception& failure) {
  fmt::print(stderr, "{}\n", failure.what());
  return 1;
}
