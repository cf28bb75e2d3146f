#include "tests/sim/launcher/job/schedule.hpp"
#include "tests/sim/plane/job/search.hpp"

int main(int argc, char** argv) {
  using namespace landfall::sim;
  return plane::search(
      argc, argv,
      "Runs agents, supervisors and ranks on simulated hosts, and checks their promises",
      launcher::episodes(), launcher::run_schedule);
}
