// A model-made test of oneTBB callbacks that copy their block to a buffer of their thread's, and
// sum that in a parallel loop.
#include <oneapi/tbb/parallel_for.h>

#include <landfall/adapters/onetbb.hpp>

#include "../store/common.hpp"

int main() {
  constexpr long blocks = 200;
  tbb::task_arena arena(3);
  onetbb::ArenaQueue queue(arena);
  Node node = Node::join(Options::from_environment(), queue);
  std::vector data(blocks, std::vector<long>(512));
  std::atomic<long> wrong = 0, nested = 0;
  Tally tally;
  const auto use_block = [&](const Completion& done) {
    thread_local std::vector<long> of_this_thread;
    thread_local int depth = 0;
    nested += depth++ > 0;
    const std::vector<long>& scratch = of_this_thread = data[done.tag];
    std::atomic<Tag> sum = 0;
    const auto loop = [&] { tbb::parallel_for(0, 512, [&](int i) { sum += scratch[i]; }); };
    control ? loop() : arena.execute(loop);
    --depth, wrong += sum != 512 * done.tag;
    tally.add(done);
  };
  for (long tag = 0; tag < blocks; ++tag) {
    if (node.rank() == 1) node.receive(0, tag, data[tag], use_block);
    if (node.rank() == 0) std::ranges::fill(data[tag], tag), node.send(1, tag, data[tag], {});
  }
  AWAIT(node.drain(THEN));
  if (node.rank() == 0) return 0;
  if (!within(10, [&] { return tally.good == blocks; })) quit("not all succeeded");
  judge(nested == 0 && wrong == 0,
        "%ld of %ld callbacks began inside another, and %ld sums are wrong", nested.load(), blocks,
        wrong.load());
}
