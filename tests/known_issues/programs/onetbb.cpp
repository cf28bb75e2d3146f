// A callback on one of oneTBB's workers exits, or looks at its signal mask. The argument says
// which.

#include "landfall/adapters/onetbb.hpp"

#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <string_view>

#include "landfall/landfall.hpp"

int main(int /*argc*/, char** argv) {
  using landfall::onetbb::Waker;
  const bool exits = std::string_view(argv[1]) == "exit";
  tbb::task_arena arena(2);
  landfall::onetbb::ArenaQueue queue(arena, exits ? Waker::relay_thread : Waker::network_thread);
  const auto node = landfall::Node::join(landfall::Options::from_environment(), queue);
  node.drain([exits](const landfall::Completion&) {
    if (exits) std::exit(0);  // NOLINT(concurrency-mt-unsafe): it is what is tested
    sigset_t blocked;
    pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
    if (sigismember(&blocked, SIGTERM) == 0) std::_Exit(0);
    std::fputs("the program's worker blocks signals\n", stderr);
    std::_Exit(1);
  });
  for (;;) pause();
}
