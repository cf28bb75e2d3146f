// Joins the stage `solve`, passes a barrier and closes. Then it does the same in the stage `plot`:
// as a new image of this process if the argument is `exec`, and otherwise as it is.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <landfall/landfall.hpp>
#include <string_view>

using namespace landfall;

namespace {

void run_stage(const char* name) {
  setenv("LANDFALL_STAGE", name, 1);
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  block_on_success([&](auto then) { node.collectives().barrier(std::move(then)); });
  if (const Error error = node.close()) throw Exception(error.code, error.message);
  std::printf("%s is done\n", name);
  std::fflush(stdout);
}

}  // namespace

int main(int, char** words) {
  const std::string_view manner = words[1];
  if (manner != "plot") run_stage("solve");
  if (manner == "exec") return execl(words[0], words[0], "plot", nullptr);
  run_stage("plot");
}
