#include <oneapi/tbb/global_control.h>

#include "onetbb_fixture.hpp"

// Workers keep an observer's record in memory from oneTBB's allocator, where no leak checker looks.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __lsan_default_suppressions() { return "leak:tbb::detail::r1::observe"; }

int main(int argc, char** argv) {
  using namespace landfall::test;
  const tbb::global_control on_any_machine(tbb::global_control::max_allowed_parallelism, threads);
  tbb::task_arena arena(threads);
  OneTbb::arena = &arena;
  landfall::onetbb::ArenaQueue queue(arena);
  return TwoRanks::run_all(argc, argv, queue);
}
