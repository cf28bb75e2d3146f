// For how long a drain or a kill stalls a job. bench/drain/run starts it, and gives the notice.
#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "landfall/block_on.hpp"
#include "landfall/recovery.hpp"
#include "saves/state.hpp"

namespace landfall::programs {
namespace {

constexpr std::uint64_t last_step = 3;

class Job {
 public:
  Job(const Settings& settings, double share, bool kills)
      : settings_(settings), share_(share), kills_(kills) {}

  void run() {
    run_in_views(member_.node, [this](const View& view) {
      const double view_began = seconds_since(noticed_at_);
      const Restored restored = block_on<Restored>(
          [&](auto then) { checkpoints_.restore(view, {member_.node.rank()}, std::move(then)); });
      if (!restored.ok()) throw Exception(restored.error.code, restored.error.message);
      if (restored.state == Restored::State::fresh)
        return kills_ ? work_until_killed(view) : work_until_notice(view);
      if (member_.node.rank() == 0) {
        const double stall = seconds_since(noticed_at_);
        fmt::print(
            "changed={} usual_save={:.2f} save={:.2f} view={:.2f} restore={:.2f} stall={:.2f} "
            "beyond_a_save={:.2f}\n",
            share_, usual_save_, last_save_, view_began - last_save_, stall - view_began, stall,
            stall - usual_save_);
      }
      check(restored);
      block_on_success([&](auto done) { checkpoints_.finish(std::move(done)); });
    });
  }

 private:
  void work(const View& view, std::uint64_t steps) {
    for (std::uint64_t step = 1; step <= steps; ++step) {
      state_.change(step == 1 ? 1 : share_);
      block_on_success([&](auto done) { view.collectives().barrier(std::move(done)); });
      const Clock::time_point began = Clock::now();
      block_on_success(
          [&](auto done) { checkpoints_.save(step, state_.blocks(), std::move(done)); });
      usual_save_ = seconds_since(began);
    }
  }

  void work_until_killed(const View& view) {
    work(view, last_step);
    block_on_success([&](auto done) { view.collectives().barrier(std::move(done)); });
    noticed_at_ = Clock::now();
    if (member_.node.rank() == 1) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));  // The others leave the barrier.
      std::raise(SIGKILL);
    }
    block_on_success([&](auto done) { view.on_end(std::move(done)); });
  }

  void work_until_notice(const View& view) {
    work(view, last_step - 1);
    state_.change(share_);
    if (member_.node.rank() == 0) std::puts("waiting for a notice");
    std::fflush(stdout);
    for (std::array<std::uint32_t, 1> notices{}; notices[0] == 0;) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      notices[0] = view.notice() ? 1 : 0;
      block_on_success(
          [&](auto done) { view.collectives().allreduce(notices, Reduce::max, std::move(done)); });
    }
    noticed_at_ = Clock::now();
    const Error error = block_on([&](auto done) {
                          checkpoints_.save(last_step, state_.blocks(), std::move(done));
                        }).error;
    last_save_ = seconds_since(noticed_at_);
    throw Exception(error.code, error ? error.message : "the save has changed nothing");
  }

  void check(const Restored& restored) const {
    if (restored.step != last_step) fail("finished work was lost");
    State truth(settings_, member_.node.rank());
    for (std::uint64_t step = 1; step <= last_step; ++step) truth.change(step == 1 ? 1 : share_);
    truth.check(restored, member_.node.rank());
  }

  const Settings& settings_;
  double share_;
  bool kills_;
  Member member_{1};
  Checkpoints checkpoints_{member_.node};
  State state_{settings_, member_.node.rank()};
  Clock::time_point noticed_at_{};
  double usual_save_ = 0;
  double last_save_ = 0;
};

}  // namespace
}  // namespace landfall::programs

int main(int argc, char** argv) try {
  landfall::programs::Settings settings;
  double share = 1;
  bool kills = false;
  CLI::App app("Prints the seconds from a notice until every rank has its state again.");
  app.add_option("--mib", settings.mib, "The state of each rank")->check(CLI::PositiveNumber);
  app.add_option("--changed", share, "Its share that changes between saves")
      ->check(CLI::Range(0.0, 1.0));
  app.add_flag("--kill", kills, "A rank is killed right after a save, and there is no notice");
  CLI11_PARSE(app, argc, argv);
  landfall::programs::Job(settings, share, kills).run();
} catch (const std::exception& failure) {
  landfall::programs::fail(failure.what());
}
