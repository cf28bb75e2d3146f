// Travel-time tomography on oneTBB across ranks, which survives the death of any of them.
// landfall run -n 4 --restart -- build/release/bin/tomography result --kill 2:50
#include <fmt/format.h>
#include <oneapi/tbb/info.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <csignal>
#include <iostream>
#include <thread>

#include "landfall/adapters/onetbb.hpp"
#include "landfall/landfall.hpp"
#include "picture.hpp"
#include "solver.hpp"
#include "writer.hpp"

namespace tomography {
namespace {

using landfall::block_on_success;

constexpr std::uint64_t checkpoint_every = 20;

struct Settings {
  std::filesystem::path folder;
  int threads = std::min(4, tbb::info::default_concurrency());
  std::vector<std::uint64_t> kills;  // A rank, an iteration, a rank, and so on.
};

void say(const std::string& line) { std::cout << line + '\n' << std::flush; }

double rms_difference(const Field& left, const Field& right) {
  double sum = 0;
  for (std::size_t cell = 0; cell < cells; ++cell) sum += std::pow(left[cell] - right[cell], 2);
  return std::sqrt(sum / cells);
}

/// `meet` waits for the other ranks, none of which meets a process that has been replaced.
void write_results(const std::filesystem::path& folder, const State& state, const auto& meet) {
  const Writer writer(folder);
  writer.take_over(meet);
  const Field velocity = velocity_of(state);
  std::string table;
  for (std::size_t cell = 0; cell < cells; ++cell) {
    table += fmt::format("{}{}", velocity[cell], (cell + 1) % columns == 0 ? '\n' : ',');
  }
  writer.write("models.svg", draw(true_velocity(), velocity));
  writer.write("velocity.csv", table);
  say(fmt::format("converged in {} iterations; rms error {:.1f} m/s, from {:.1f} at the start",
                  state.iteration, 1000 * rms_difference(velocity, true_velocity()),
                  1000 * rms_difference(starting_velocity(), true_velocity())));
}

/// A rank's first `--kill` ends its first process, its second ends the replacement, and so on.
void die_if_asked(const Settings& settings, const landfall::Node& node, const State& state) {
  std::uint32_t generation = 0;
  for (std::size_t i = 0; i + 1 < settings.kills.size(); i += 2) {
    if (settings.kills[i] != node.rank() || generation++ != node.generation()) continue;
    if (state.iteration >= settings.kills[i + 1] || converged(state)) std::raise(SIGKILL);
  }
}

/// Every rank holds the same state. So one saves it, as part 0, and all restore that.
void attempt(const Settings& settings, const landfall::Node& node, const landfall::View& view,
             landfall::Checkpoints& checkpoints, tbb::task_arena& arena) {
  const auto restored = landfall::block_on<landfall::Restored>(
      [&](auto then) { checkpoints.restore(view, {0}, std::move(then)); });
  if (!restored.ok()) throw landfall::Exception(restored.error.code, restored.error.message);
  if (restored.state == landfall::Restored::State::finished) return;

  const std::span members = view.members();
  const auto place = std::ranges::find(members, node.rank()) - members.begin();
  if (place == 0)
    say(fmt::format("{} ranks, starting from iteration {}", members.size(), restored.step));
  const Solver solver(arena, record_rays(place, members.size()));
  State state = restored.blocks.empty() ? solver.start(view.collectives())
                                        : restored.blocks[0].bytes.as<State>()[0];
  std::vector<landfall::SavedBlock> blocks;
  if (place == 0) blocks.push_back({.bytes = std::span(&state, 1)});

  for (die_if_asked(settings, node, state); !converged(state);) {
    solver.iterate(view.collectives(), state);
    die_if_asked(settings, node, state);
    if (state.iteration % checkpoint_every != 0) continue;
    const landfall::Error error = landfall::block_on([&](auto done) {
                                    checkpoints.save(state.iteration, blocks, std::move(done));
                                  }).error;
    if (error && error.code != landfall::ErrorCode::save_skipped)
      throw landfall::Exception(error.code, error.message);
    if (place != 0) continue;
    say(error ? fmt::format("iteration {} is not saved: {}", state.iteration, error.message)
              : fmt::format("saved iteration {}", state.iteration));
  }

  const auto meet = [&] {
    block_on_success([&](auto done) { view.collectives().barrier(std::move(done)); });
  };
  place == 0 ? write_results(settings.folder, state, meet) : meet();
  block_on_success([&](auto done) { checkpoints.finish(std::move(done)); });
}

void invert(const Settings& settings) {
  std::filesystem::create_directories(settings.folder);
  tbb::task_arena arena(settings.threads);
  landfall::onetbb::ArenaQueue queue(arena);
  const auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  landfall::Checkpoints checkpoints(node, {settings.folder, "tomography"});
  landfall::run_in_views(
      node, [&](const landfall::View& view) { attempt(settings, node, view, checkpoints, arena); },
      {.on_setback = [](const landfall::Error& error) { say("interrupted: " + error.message); }});
}

}  // namespace
}  // namespace tomography

int main(int argc, char** argv) try {
  tomography::Settings settings;
  CLI::App app("Recovers a velocity model from travel times, on any number of ranks.");
  app.add_option("folder", settings.folder,
                 "For the checkpoints and results; all ranks must see it")
      ->required();
  app.add_option("--threads", settings.threads, "oneTBB threads in each rank")
      ->check(CLI::Range(1, 1024));
  app.add_option("--kill", settings.kills, "Has that rank kill itself at that iteration")
      ->delimiter(':')
      ->type_size(2)
      ->allow_extra_args(false)
      ->type_name("RANK:ITERATION");
  CLI11_PARSE(app, argc, argv);
  tomography::invert(settings);
} catch (const std::exception& failure) {
  std::cerr << "tomography: " << failure.what() << '\n';
  return 1;
}
