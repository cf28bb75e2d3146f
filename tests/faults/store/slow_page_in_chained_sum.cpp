// A barrier's AtOnce callback posts a sum of one number. On rank 0 that lies in a page that takes
// 12 s to come in.
#include <future>

#include "slow_page.hpp"

int main() {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  ThreadPool pool(2);
  const Node node = Node::join(Options::from_environment(), pool);
  Collectives group(node.channel(1));
  double own = 1;
  const std::span value(node.rank() == 0 ? slow_page(12s) : &own, 1);
  std::promise<Completion> ended;
  const auto post = [&](Completion) {
    group.allreduce(value, Reduce::sum, [&](Completion done) { ended.set_value(done); });
  };
  if (node.rank() == 1) std::this_thread::sleep_for(200ms);
  std::getenv("CONTROL")[0] == '1' ? node.barrier(post) : node.barrier(AtOnce(post));
  const Completion done = ended.get_future().get();
  if (node.rank() == 1 && done.ok()) std::puts("HOLDS the sum waited for the page, and succeeded");
  if (node.rank() == 1 && !done.ok())
    std::printf("BUG a slow page lost a healthy rank: %s\n", done.error.message.c_str());
  std::ignore = Error(node.close());
  _exit(0);
}
