// A model-made test of the priority of a get that waits for its publish.
#include "common.hpp"

// Rank 1 posts 40,000 gets of 4 KiB and one of priority 1000. Then rank 0 publishes the blocks.
void early_get(Node& node) {
  Store store(node.channel(1));
  const Bytes block(4096, 3);
  constexpr BlockKey last = 40'000;
  if (!node.rank()) {
    if (!within(30, [&] { return inspect(store).waiting_gets >= last; })) quit("too slow");
    meet(node);
    for (BlockKey key = 0; key <= last; ++key) store.publish(key, block, [](const Completion&) {});
    return pause_for(100);
  }
  Tally urgent, others;
  const auto post = [&](BlockKey key, std::int32_t priority, Tally& tally) {
    const auto count = [&tally](Completion done, const Pinned&) { must(done), tally.add(done); };
    store.get(0, key, count, {.priority = priority});
  };
  if (!control) post(last, 1000, urgent);
  for (BlockKey key = 0; key < last; ++key) post(key, 0, others);
  meet(node), pause_for(2);
  if (control) post(last, 1000, urgent);
  const double began = now();
  within(20, [&] { return urgent.ended() > 0; });
  const double seconds = now() - began;
  judge(seconds < 3, "the urgent get waited %.1f s, behind %ld others", seconds, others.ended());
  _exit(9);
}

int main(int, char** argv) { return run_case(argv, {{"early_get", early_get}}); }
