// Travel-time tomography on oneTBB across ranks, which survives the death of any of them.
// landfall run -n 4 --restart -- build/release/bin/tomography result --kill 2:50
#include <fmt/format.h>
#include <oneapi/tbb/info.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <csignal>
#include <iostream>

#include "checkpoint.hpp"
#include "landfall/adapters/onetbb.hpp"
#include "landfall/landfall.hpp"
#include "picture.hpp"
#include "recovery.hpp"
#include "solver.hpp"

namespace tomography {
namespace {

constexpr std::uint64_t checkpoint_every = 20;
constexpr int seconds_to_wait_for_replacement = 30;

struct Settings {
  std::filesystem::path folder;
  int threads = std::min(4, tbb::info::default_concurrency());
  std::vector<std::uint64_t> kills;  // A rank, an iteration, a rank, and so on.

  [[nodiscard]] std::filesystem::path checkpoint() const { return folder / checkpoint_name; }
};

void say(const std::string& line) { std::cout << line + '\n' << std::flush; }

double rms_difference(const Field& left, const Field& right) {
  double sum = 0;
  for (std::size_t cell = 0; cell < cells; ++cell) sum += std::pow(left[cell] - right[cell], 2);
  return std::sqrt(sum / cells);
}

/// The converged checkpoint is written last, so it vouches for the other files.
void write_results(const Writer& writer, const State& state) {
  const Field velocity = velocity_of(state);
  std::string table;
  for (std::size_t cell = 0; cell < cells; ++cell) {
    table += fmt::format("{}{}", velocity[cell], (cell + 1) % columns == 0 ? '\n' : ',');
  }
  writer.write("velocity.csv", table);
  writer.write("models.svg", draw(true_velocity(), velocity));
  say(fmt::format("converged in {} iterations; rms error {:.1f} m/s, from {:.1f} at the start",
                  state.iteration, 1000 * rms_difference(velocity, true_velocity()),
                  1000 * rms_difference(starting_velocity(), true_velocity())));
  save_checkpoint(writer, state);
}

/// If the results were lost, a job starts from the converged checkpoint and writes them again.
bool finished(const Settings& settings) {
  const std::optional state = load_checkpoint(settings.checkpoint());
  return state && converged(*state) && exists(settings.folder / "velocity.csv") &&
         exists(settings.folder / "models.svg");
}

/// Only rank 0 reads the checkpoint, since it may write a newer one while others are looking.
State roll_back(const Settings& settings, const landfall::Node& node, const Solver& solver,
                landfall::Collectives& ranks) {
  State state;
  if (node.rank() == 0) state = load_checkpoint(settings.checkpoint()).value_or(State());
  const std::span bytes(&state, 1);
  landfall::block_on_success([&](landfall::Callback callback) {
    const auto everyone = landfall::Sources::any();
    if (node.rank() == 0) return ranks.multicast(everyone, 0, bytes, std::move(callback));
    ranks.receive_multicast(0, everyone, 0, bytes, std::move(callback));
  });
  if (node.rank() == 0) say(fmt::format("starting from iteration {}", state.iteration));
  return state.iteration == 0 ? solver.start(ranks) : state;
}

/// A rank's first `--kill` ends its first process, its second ends the replacement, and so on.
void die_if_asked(const Settings& settings, const landfall::Node& node, const State& state) {
  std::uint32_t generation = 0;
  for (std::size_t i = 0; i + 1 < settings.kills.size(); i += 2) {
    if (settings.kills[i] != node.rank() || generation++ != node.generation()) continue;
    if (state.iteration >= settings.kills[i + 1] || converged(state)) std::raise(SIGKILL);
  }
}

void attempt(const Settings& settings, const landfall::Node& node, const Solver& solver,
             const landfall::Channel& channel) {
  landfall::Collectives ranks(channel);
  const auto meet = [&] {
    landfall::block_on_success(
        [&](landfall::Callback callback) { ranks.barrier(std::move(callback)); });
  };
  std::optional<Writer> writer;
  if (node.rank() == 0) {
    writer.emplace(settings.folder).take_over(meet);  // No rank meets a replaced process.
  } else {
    meet();
  }

  State state = roll_back(settings, node, solver, ranks);
  for (die_if_asked(settings, node, state); !converged(state);) {
    solver.iterate(ranks, state);
    die_if_asked(settings, node, state);
    if (writer && state.iteration % checkpoint_every == 0 && !converged(state)) {
      save_checkpoint(*writer, state);
      say(fmt::format("saved iteration {}", state.iteration));
    }
  }
  if (writer) write_results(*writer, state);
  meet();  // Nobody leaves until the results are safe: rank 0's replacement would need them all.
}

void invert(const Settings& settings) try {
  std::filesystem::create_directories(settings.folder);
  if (finished(settings)) return say(settings.folder.string() + " already holds the result");

  tbb::task_arena arena(settings.threads);
  landfall::onetbb::ArenaQueue queue(arena);
  const auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  Recovery recovery(node);
  const Solver solver(arena, record_rays(node.rank(), node.size()));

  // The replacement of a rank that dies at the very end finds the results and never joins.
  for (int waited_s = 0; !finished(settings); ++waited_s) {
    if (waited_s > seconds_to_wait_for_replacement) {
      throw std::runtime_error("no replacement came; run again to resume from the checkpoint");
    }
    const std::optional channel = recovery.next_channel(std::chrono::seconds(1));
    if (!channel) continue;
    try {
      return attempt(settings, node, solver, *channel);
    } catch (const landfall::Exception& failure) {
      if (failure.code() == landfall::ErrorCode::replaced) throw;
      channel->revoke(failure.what());
      say(fmt::format("interrupted: {}", failure.what()));
      waited_s = 0;
    }
  }
} catch (const landfall::Exception& failure) {
  // The others may have finished and left while this replacement was joining.
  if (failure.code() != landfall::ErrorCode::join_failed || !finished(settings)) throw;
}

}  // namespace
}  // namespace tomography

int main(int argc, char** argv) try {
  tomography::Settings settings;
  CLI::App app("Recovers a velocity model from travel times, on any number of ranks.");
  app.add_option("folder", settings.folder, "For the checkpoint and results; all ranks must see it")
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
