// A model-made test of a `restore` that fails for a passing local reason. The job saves step 1000,
// and regroups. During that one restore, rank 1 has too little address space for the parts that it
// asks for. After any failure the program starts from its beginning, and tries to save step 1.
// short_of_room FOLDER, where an empty word means in memory.
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <iostream>
#include <landfall/landfall.hpp>
#include <numeric>

using namespace landfall;

int main(int /*count*/, char** words) try {
  const bool is_short = std::string(std::getenv("CONTROL")) == "0";
  ThreadPool pool(2);
  const Node node = Node::join(Options::from_environment(), pool);
  Checkpoints checkpoints(node, {.folder = words[1], .subject = "room"});
  // Only part 0 is large. Ranks 0 and 2 keep it.
  const std::vector<char> state(node.rank() == 0 ? 200 << 20 : 1, 'x');
  std::vector<PartId> parts(node.size());
  std::iota(parts.begin(), parts.end(), 0);
  for (;;) {
    const View view = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); }).view;
    const auto tell = [&](const std::string& text, const Error& error) {
      if (node.rank() != 0) return;
      std::cout << "view " << view.number() << ' ' << text << ": " << name_of(error.code) << ' '
                << error.message << std::endl;
    };
    const auto meet = [&] {
      block_on([&](auto then) { view.collectives().barrier(std::move(then)); });
    };
    meet();
    rlimit usual{};
    getrlimit(RLIMIT_AS, &usual);
    if (is_short && view.number() == 2 && node.rank() == 1) {
      rlim_t pages = 0;
      std::ifstream("/proc/self/statm") >> pages;
      const rlimit tight{pages * getpagesize() + (190 << 20), usual.rlim_max};
      setrlimit(RLIMIT_AS, &tight);
    }
    const auto got = block_on<Restored>([&](auto then) {
      checkpoints.restore(view, node.rank() == 1 ? parts : std::vector<PartId>{node.rank()},
                          std::move(then));
    });
    setrlimit(RLIMIT_AS, &usual);
    tell("restored step " + std::to_string(got.step), got.error);
    if (view.number() == 3)
      return block_on([&](auto then) { checkpoints.finish(std::move(then)); }).ok() ? 0 : 1;
    if (view.number() == 1 || got.error) {
      tell("saved", block_on([&](auto then) {
                      checkpoints.save(view.number() == 1 ? 1000 : 1, {{node.rank(), 0, state}},
                                       std::move(then));
                    }).error);
    }
    meet();
  }
} catch (const std::exception& failure) {
  std::cerr << failure.what() << '\n';
  return 1;
}
