#include "replay/graph/seismic.hpp"

#include <algorithm>
#include <deque>
#include <utility>

namespace landfall::replay {
namespace {

constexpr std::uint64_t step_work_us = 150;
constexpr std::uint64_t steps_per_snapshot = 512;
constexpr std::uint64_t tasks_per_gradient = 32'768;
constexpr std::uint64_t model_lag_steps = 256;

class Seismic {
 public:
  explicit Seismic(Builder& graph) : graph_(graph), wave_(graph.lanes()), images_(graph.hubs()) {}

  void build() {
    const std::uint64_t gradient_period = std::min(tasks_per_gradient, graph_.tasks() / 3 + 1);
    for (std::uint64_t step = 0; !graph_.full(); ++step) {
      const std::vector<Output> before = wave_;
      for (std::uint64_t lane = 0; lane < wave_.size(); ++lane) {
        advance(before, step, lane);
        if (graph_.below(steps_per_snapshot) == 0) add_snapshot(lane);
        const bool gradient_due = graph_.added() >= gradients_ * gradient_period;
        if (gradient_due && graph_.tasks() - graph_.added() > gradient_period) {
          add_gradient(step, lane);
        }
      }
    }
  }

 private:
  struct Model {
    std::uint64_t step;
    std::uint64_t lane;
    Output output;
  };

  void advance(const std::vector<Output>& before, std::uint64_t step, std::uint64_t lane) {
    Output model;
    if (!models_.empty() && models_.front().step == step && models_.front().lane == lane) {
      model = models_.front().output;
      models_.pop_front();
    }
    const std::uint64_t lanes = before.size();
    wave_[lane] = graph_.add(
        graph_.owner(lane), graph_.around(step_work_us), record_bytes,
        {before[(lane + lanes - 1) % lanes], before[lane], before[(lane + 1) % lanes], model});
  }

  void add_snapshot(std::uint64_t lane) {
    const Rank rank = graph_.owner(lane);
    const Rank group = Builder::group_of(rank);
    const Output snapshot =
        graph_.add(rank, step_work_us, graph_.size_between(16 * kib, 8 * mib), {wave_[lane]});
    images_[group].push_back(graph_.add(graph_.hub(group), 500, record_bytes, {snapshot}));
  }

  void add_gradient(std::uint64_t step, std::uint64_t lane) {
    const Rank hub = graph_.hub(gradients_);
    const std::uint64_t bytes =
        gradients_ % 3 == 0 ? largest_tile_bytes : graph_.size_between(16 * mib, 128 * mib);
    ++gradients_;
    std::vector<Output> inputs = std::exchange(images_[Builder::group_of(hub)], {});
    inputs.push_back(graph_.add(graph_.member_near(hub), 2'000, bytes, {wave_[lane]}));
    const Output update = graph_.add(hub, 2'000, graph_.size_between(4 * mib, 32 * mib), inputs);
    const Output model = graph_.add(graph_.member_near(hub), 1'000, record_bytes, {update});
    models_.push_back({step + model_lag_steps, lane, model});
  }

  Builder& graph_;
  std::vector<Output> wave_;
  std::vector<std::vector<Output>> images_;  ///< Of each group, since its last update.
  std::deque<Model> models_;
  std::uint64_t gradients_ = 0;
};

}  // namespace

void build_seismic(Builder& graph) { Seismic(graph).build(); }

}  // namespace landfall::replay
