// Saves a mapped file in memory up to 300 times. With the argument `truncate`, the file is cut to
// nothing at some moment of each save.
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <iostream>
#include <landfall/landfall.hpp>
#include <thread>

using namespace landfall;

int main(int argc, char** argv) {
  constexpr std::size_t size = 32 << 20;
  const bool truncates = argc > 1 && std::string(argv[1]) == "truncate";
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  Checkpoints checkpoints(node);
  const View view = block_on<NextView>([&](auto then) { node.next_view(std::move(then)); }).view;
  if (!block_on<Restored>([&](auto then) { checkpoints.restore(view, {}, std::move(then)); }).ok())
    return 2;
  const int file = open("mapped.data", O_RDWR | O_CREAT, 0600);
  const auto* data = static_cast<const char*>(mmap(nullptr, size, PROT_READ, MAP_SHARED, file, 0));
  int saved = 0, refused = 0;
  for (int step = 1; step <= 300; ++step) {
    if (ftruncate(file, size) != 0) return 2;
    const Error error =
        block_on([&](Callback done) {
          checkpoints.save(step, {{.bytes = std::span(data, size)}}, std::move(done));
          std::this_thread::sleep_for(std::chrono::microseconds(step * 397 % 10000));
          if (truncates && ftruncate(file, 0) != 0) _exit(2);
        }).error;
    if (error && error.code != ErrorCode::invalid_argument && error.code != ErrorCode::save_skipped)
      return 2;
    ++(error ? refused : saved);
    std::cout << saved << " saved and " << refused << " refused" << std::endl;
  }
}
