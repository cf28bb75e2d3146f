// Rank 1 leaves without sending. Rank 0's receive fails, but its only worker is in a long task. It
// then ends with 0, after what its argument says: `nothing`, `cancel` or `close`.
#include <cstdlib>
#include <landfall/landfall.hpp>
#include <string>
#include <thread>

using namespace landfall;
using namespace std::chrono_literals;

int main(int, char** words) {
  const std::string last_step = words[1];
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  char record[8];
  OperationId receive{};
  if (node.rank() == 0) receive = node.receive(1, 1, record, [](Completion) { std::_Exit(3); });
  static std::promise<void> is_posted;
  if (node.rank() == 1) {
    block_on_success([&](auto then) { node.receive(0, 2, record, std::move(then)); });
    return 0;
  }
  pool.push(Batch(Job::from([] { is_posted.set_value(), std::this_thread::sleep_for(60s); })));
  is_posted.get_future().wait();
  node.send(1, 2, record, {});
  std::this_thread::sleep_for(2s);
  if (last_step == "cancel") node.cancel(receive);
  if (last_step == "close" && node.close()) std::_Exit(4);
  std::exit(0);
}
