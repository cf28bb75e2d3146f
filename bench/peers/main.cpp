#include <cstdlib>
#include <iostream>
#include <map>

#include <CLI/CLI.hpp>

#include "bench/driver/command.hpp"
#include "bench/driver/mpirun.hpp"
#include "bench/peers/congestion.hpp"
#include "bench/peers/earlier.hpp"
#include "bench/peers/peer_messenger.hpp"

namespace landfall::bench {
namespace {

void add_options(CLI::App& app, Setup& setup) {
  const auto add = [&app](const char* name, auto& field, const char* help) {
    return app.add_option(name, field, help)->take_last()->group("Set-up");
  };
  const auto flag = [&app](const char* name, bool& field, const char* help) {
    app.add_flag(name, field, help)->group("Set-up");
  };
  const std::map<std::string, Wait> waits{
      {"spin", Wait::spin}, {"nap", Wait::nap}, {"sleep", Wait::sleep}};

  add("--wait", setup.wait, "An idle lane spins, naps, or sleeps on a descriptor")
      ->transform(CLI::CheckedTransformer(waits).description("spin|nap|sleep"));
  add("--nap-us", setup.nap_us, "Length of a nap")->capture_default_str();
  add("--lanes", setup.lanes, "Sets of connections, each with a thread, that share the traffic")
      ->check(CLI::Range(1, 16));
  flag("--by-peer", setup.by_peer, "Choose a message's lane by its peer, and not by its tag");
  add("--record-lane", setup.record_lane_bytes,
      "One more lane, for messages up to this size; the others then sleep unless they have a core")
      ->transform(CLI::AsSizeValue(false).description(""));
  add("--reserve", setup.reserve, "Lanes that get a core to themselves, and from the workers");
  add("--chunk", setup.chunk_bytes, "Split messages over 64 KiB into pieces of this size")
      ->transform(CLI::AsSizeValue(false).description(""));
  add("--cap", setup.cap, "Large sends or pieces in flight on a lane, most urgent first");
  add("--congestion", setup.congestion, "TCP congestion control, if not the host's default");
  flag("--direct", setup.direct, "Post from the caller's thread while the lane sleeps");
  flag("--confirm", setup.confirm, "Synchronous sends (mpi, ucx)");
  flag("--probe", setup.probe, "Match by hash after MPI_Improbe instead of posting (mpi)");
  flag("--detect-failures", setup.detect_failures, "Turn endpoint errors into failures (ucx)");
}

System peer_system(const std::string& name, Setup& setup) {
  use_congestion_control(setup.congestion);
  const auto join = name == "mpi" ? join_mpi : name == "ucx" ? join_ucx : join_zeromq;
  System system{.name = name,
                .join =
                    [join, &setup](ReadyQueue& queue) {
                      return std::make_unique<PeerMessenger>(join(setup), setup, queue);
                    },
                .reserved_cores = setup.reserve};
  system.place = [name, &setup](std::vector<unsigned> cores, bool is_thin) {
    setup.cores = std::move(cores);
    if (!is_thin) return;
    setup.reserve = 0;
    setup.wait = name == "mpi" ? Wait::nap : Wait::sleep;
  };
  if (name == "mpi") system.launcher = std::bind_front(mpirun, LANDFALL_MPIRUN);
  return system;
}

int run(int argc, char** argv) {
  CLI::App app("Runs a scenario of `landfall bench` on Open MPI, UCX or ZeroMQ", "landfall-peer");
  std::string name;
  Setup setup;
  app.add_option("--system", name)
      ->required()
      ->check(CLI::IsMember({"mpi", "ucx", "zeromq", "earlier"}));
  std::string library;
  app.add_option("--library", library, "earlier: a Landfall that bench/build-earlier has built")
      ->check(CLI::ExistingFile);
  add_options(app, setup);
  define_command(app, [&] {
    return name == "earlier" ? earlier_landfall(library) : peer_system(name, setup);
  });
  CLI11_PARSE(app, argc, argv);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace landfall::bench

int main(int argc, char** argv) {
  try {
    return landfall::bench::run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "landfall-peer: " << error.what() << '\n';
    return EXIT_FAILURE;
  }
}
