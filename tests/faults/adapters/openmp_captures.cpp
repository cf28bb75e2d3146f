// A model-made test of callbacks that each create one OpenMP task for their block. Every block must
// be used once.
#include <landfall/adapters/openmp.hpp>

#include "../store/common.hpp"

constexpr Tag blocks = 100;
static std::array<long, 1> inbox[blocks];
static std::atomic<int> uses[blocks], strays;

static void use(Tag tag) { ++(tag < blocks ? uses[tag] : strays); }

int main(int, char** argv) {
  arguments = argv;
  openmp::TeamQueue queue;
  Node node = Node::join(Options::from_environment(), queue);
  if (node.rank() == 0) {
    for (Tag tag = 0; tag < blocks; ++tag) node.send(1, tag, inbox[tag], {});
    AWAIT(node.drain(THEN));
    return 0;
  }
  // Four receives are pending at a time, and each callback posts another.
  std::atomic<Tag> received = 0;
  std::function<void(Tag)> post;
  must(queue.run(
      [&](const openmp::Finish& finish) {
        static const std::function<void(Tag)> go_on = [&, finish](Tag tag) {
          if (tag + 4 < blocks) post(tag + 4);
          if (++received == blocks) finish({});
        };
        post = [&](Tag tag) {
          node.receive(0, tag, inbox[tag], [tag](Completion done) {
            must(done);
#pragma omp task
            pause_for(0.002), use(tag);
            if (control) {
#pragma omp taskwait
            }
            go_on(tag);
          });
        };
        for (Tag tag = 0; tag < 4; ++tag) post(tag);
      },
      int(argument(0))));
  const long right = std::ranges::count(uses, 1, [](const auto& count) { return count.load(); });
  judge(right == blocks, "run succeeded, and %ld of %ld blocks were used exactly once", right,
        long(blocks));
}
