#include "tests/sim/plane/job/search.hpp"

int main(int argc, char** argv) {
  using namespace landfall::sim::plane;
  return search(argc, argv,
                "Runs whole jobs and their keepers on simulated hosts, and checks their promises",
                episodes(), run_schedule);
}
