#include "bench/driver/command.hpp"
#include "cli/commands.hpp"
#include "replay/messaging/landfall_messenger.hpp"

namespace landfall::cli {

void add_bench_command(CLI::App& app) {
  bench::define_command(*app.add_subcommand("bench", "Run one benchmark scenario"), [] {
    return bench::System{.name = "landfall", .join = [](ReadyQueue& queue) {
                           return std::make_unique<replay::LandfallMessenger>(queue);
                         }};
  });
}

}  // namespace landfall::cli
