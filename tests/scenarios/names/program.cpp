// Usage: names_program LABEL    passes its label round a ring
//        names_program records [waits]    sends records, and leaves without a drain
#include <atomic>
#include <landfall/landfall.hpp>
#include <latch>
#include <string>

#include "harness/program.hpp"

using namespace landfall;

namespace {

std::atomic<int> successes;

void trade_records(const Node& node, bool waits) {
  if (node.rank() == 0) {
    const std::string record(4096, 'x');
    for (int left = 1000; left > 0; --left) {
      if (node.send_copy(1, 7, record) == ErrorCode::ok) ++successes;
    }
    if (waits) scenario::sleep_for(0.5);
    fmt::print("accepted {}\n", successes.load());
  } else {
    node.subscribe(7, {.bytes = 1 << 20, .messages = 64}, [](Message) { ++successes; });
    scenario::sleep_for(1);
    fmt::print("received {}\n", successes.load());
  }
}

bool pass_label(const Node& node, const std::string& label) {
  std::string inbox(32, 0);
  std::latch finished(2);
  const auto finish = [&](const Completion& completion) {
    if (completion.ok()) ++successes;
    finished.count_down();
  };
  node.receive((node.rank() + node.size() - 1) % node.size(), 7, inbox, finish);
  node.send((node.rank() + 1) % node.size(), 7, label, finish);
  finished.wait();
  if (successes == 2) fmt::print("{} of {} got {}\n", label, node.size(), inbox.c_str());
  return successes == 2;
}

}  // namespace

int main(int argc, char** argv) try {
  const std::string label = argv[1];
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  if (label != "records") return pass_label(node, label) ? 0 : 1;
  trade_records(node, argc > 2);
} catch (const Exception& error) {
  fmt::print("refused: {}\n", error.what());
  return 3;
}
