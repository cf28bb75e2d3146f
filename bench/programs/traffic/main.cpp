// Short experiments with the awkward traffic of a real network. bench/gate.toml gives each its job.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <functional>

#include <CLI/CLI.hpp>

#include "traffic/traffic.hpp"

namespace landfall::programs {
namespace {

using Experiment = std::function<Figures(const Node&)>;

void run(const Experiment& experiment) {
  const Member self(1);
  if (self.node.size() < 2) fail("an experiment needs at least two ranks");
  std::vector<std::string> fields;
  for (const auto& [key, value] : experiment(self.node)) {
    fields.push_back(fmt::format(R"("{}": {})", key, value));
  }
  meet(self.node);
  if (self.node.rank() == 0) fmt::print("{{{}}}\n", fmt::join(fields, ", "));
}

int run(int argc, char** argv) {
  CLI::App app("Run it as `landfall run -n 3 --link RATE -- bench_traffic EXPERIMENT`");
  app.require_subcommand(1);
  const auto add = [&](const char* name, const Experiment& experiment, const char* description) {
    return app.add_subcommand(name, description)->callback([experiment] { run(experiment); });
  };
  add("urgent-record", urgent_record, "A record on an urgent channel among 50,000 transfers");
  add("shared-link", shared_link, "Tiles beside another program's TCP stream");
  add("size-step", size_step, "The most that eight more bytes add to a transfer");
  add("after-pause", after_pause, "A round trip of 1 MiB after a quiet second");
  add("shallow-port", shallow_port, "24 blocks at once into a switch port of 256 KB");

  FanShape shape;
  const auto with_shape = [&](auto experiment) {
    return [&shape, experiment](const Node& node) { return experiment(node, shape); };
  };
  for (CLI::App* fan : {add("scatter", with_shape(scatter), "Tiles to many peers with slow links"),
                        add("gather", with_shape(gather), "Tiles from such peers")}) {
    fan->add_option("--mbit", shape.peer_mbit_s, "The peers' rates, in turn")->delimiter(',');
    fan->add_option("--tile-bytes", shape.tile_bytes)->transform(CLI::AsSizeValue(false));
    fan->add_option("--tiles", shape.tiles, "For each peer in a round");
    fan->add_option("--rounds", shape.rounds);
  }
  CLI11_PARSE(app, argc, argv);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace landfall::programs

int main(int argc, char** argv) try {
  return landfall::programs::run(argc, argv);
} catch (const std::exception& failure) {
  landfall::programs::fail(failure.what());
}
