#include "bench/driver/command.hpp"
#include "cli/commands.hpp"
#include "replay/messaging/landfall_messenger.hpp"

namespace landfall::cli {

void add_bench_command(CLI::App& app) {
  bench::define_command(*app.add_subcommand("bench", "Run one benchmark scenario"), [] {
    const auto join = [](ReadyQueue& queue) {
      return std::make_unique<replay::LandfallMessenger>(queue);
    };
    return bench::System{.name = "landfall", .join = join, .is_landfall = true};
  });
}

}  // namespace landfall::cli
