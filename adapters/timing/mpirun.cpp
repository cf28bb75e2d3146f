// Starts an MPI program as `landfall run` would: each rank on its own cores, behind a shaped link.
#include "bench/driver/mpirun.hpp"

#include <CLI/CLI.hpp>
#include <iostream>

#include "launch/shaping/link_rate.hpp"

int main(int argc, char** argv) try {
  using namespace landfall;
  CLI::App app("Runs an MPI program on ranks that have their own cores and links.");
  launch::JobSpec spec;
  std::string link;
  launch::Command program;
  unsigned limit_seconds = 120;
  app.add_option("--ranks", spec.ranks)->required();
  app.add_option("--cores", spec.cores_per_rank)->required();
  app.add_option("--link", link, "The rate of each rank's link, such as 10gbit")->required();
  app.add_option("--time-limit", limit_seconds, "In seconds")->capture_default_str();
  app.add_option("program", program)->required();
  CLI11_PARSE(app, argc, argv);
  spec.link_bits_per_second = launch::parse_link_rate(link);
  const launch::LocalJob job(spec);
  program = launch::wrapped({"env", "LANDFALL_INTERFACE=" + job.interface()}, program);
  std::cout << launch::run_command(
      bench::mpirun("mpirun", job, program, std::chrono::seconds(limit_seconds)));
} catch (const std::exception& failure) {
  std::cerr << failure.what() << '\n';
  return 1;
}
