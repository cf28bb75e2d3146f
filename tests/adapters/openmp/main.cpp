#include "fixture.hpp"

namespace landfall::test {

INSTANTIATE_TEST_SUITE_P(Threads, OpenMpTeam, testing::Values(1, 2, 4));

}  // namespace landfall::test

int main(int argc, char** argv) {
  landfall::openmp::TeamQueue queue;
  landfall::test::OpenMp::queue = &queue;
  return landfall::test::TwoRanks::run_all(argc, argv, queue);
}
