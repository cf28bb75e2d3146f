// A model-made test of the line in which a rank's fetches from one owner wait.
#include "slow_memory.hpp"

static void ignore(const Completion& /*done*/) {}
static void check(const Completion& done, const Pinned& /*block*/) { must(done); }

/// Rank 1 gets 400 blocks, of which one is paged in every 40 ms, and then an ordinary one.
static void trickle(Node& node) {
  constexpr int count = 400;
  constexpr std::size_t size = 256 << 10;
  Store store(node.channel(1));
  const Bytes block(size, 4);
  if (node.rank() == 0) {
    for (int key = 0; key < count; ++key)
      store.publish(key, {slow_memory(size, control ? 12 : 0.04 * key), size}, ignore);
    return store.publish(count, block, ignore), meet(node), void(TRY(node.barrier(THEN)));
  }
  meet(node);
  for (int key = 0; key < count; ++key) store.get(0, key, check);
  pause_for(1);
  const double began = now();
  get(store, 0, count);
  judge(now() - began < 3, "the get of an ordinary block took %.1f s", now() - began), _exit(9);
}

int main(int, char** argv) { return run_case(argv, {{"trickle", trickle}}); }
