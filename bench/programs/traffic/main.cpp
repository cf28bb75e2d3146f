// Short experiments with the awkward traffic of a real network. bench/gate.toml gives each its job.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>

#include "traffic/traffic.hpp"

namespace landfall::programs {
namespace {

struct Experiment {
  std::string_view name;
  Figures (*run)(const Node&);
  std::string_view description;
};

constexpr std::array experiments{
    Experiment{"urgent-record", urgent_record,
               "A record on an urgent channel among 50,000 transfers"},
    Experiment{"shared-link", shared_link, "Tiles beside another program's TCP stream"},
    Experiment{"size-step", size_step, "The most that eight more bytes add to a transfer"},
    Experiment{"after-pause", after_pause, "A round trip of 1 MiB after a quiet second"},
    Experiment{"shallow-port", shallow_port, "24 blocks at once into a switch port of 256 KB"},
};

int run(std::string_view name) {
  const auto* const chosen = std::ranges::find(experiments, name, &Experiment::name);
  if (chosen == experiments.end()) {
    fmt::print(stderr, "Usage: landfall run -n 3 --link RATE -- bench_traffic EXPERIMENT\n");
    for (const Experiment& each : experiments) {
      fmt::print(stderr, "  {:<15}{}\n", each.name, each.description);
    }
    return EXIT_FAILURE;
  }
  const Member self(1);
  if (self.node.size() < 2) fail("an experiment needs at least two ranks");
  std::vector<std::string> fields;
  for (const auto& [key, value] : chosen->run(self.node)) {
    fields.push_back(fmt::format(R"("{}": {})", key, value));
  }
  meet(self.node);
  if (self.node.rank() == 0) fmt::print("{{{}}}\n", fmt::join(fields, ", "));
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace landfall::programs

int main(int argc, char** argv) try {
  return landfall::programs::run(argc == 2 ? argv[1] : "");
} catch (const std::exception& failure) {
  landfall::programs::fail(failure.what());
}
