// A model-made test of the lines in which gets and refused posts wait.
#include "slow_memory.hpp"

void ignore(Completion) {}

Tally others;
void get_others(const Store& store, long first, long end, std::int32_t priority) {
  for (long key = first; key < end; ++key)
    store.get(0, key, [](Completion done, const Pinned&) { must(done), others.add(done); },
              {.priority = priority});
}

constexpr BlockKey special = 1 << 30;
std::atomic<bool> has_come = false;
void get_special(const Store& store, std::int32_t priority) {
  store.get(0, special, [](Completion done, const Pinned&) { must(done), has_come = true; },
            {.priority = priority});
}
void judge_special(const char* name) {
  const double began = now();
  const long before = others.ended();
  within(20, [] { return has_come.load(); });
  judge(now() - began < 3, "%s %s after %.1f s, while %ld others ended", name,
        has_come ? "ended" : "still waits", now() - began, others.ended() - before);
  _exit(9);
}

void keep_getting(const Store& store, BlockKey key) {
  const auto again = [&store, key](Completion done, const Pinned&) {
    must(done), others.add(done), keep_getting(store, key);
  };
  store.get(0, key, again, {.priority = 1});
}

// COUNT BYTES: rank 1 gets COUNT tiles at priority 0, as many at 1, and then 64 KiB at 1000.
void third_priority(Node& node) {
  const long count = argument(1);
  Store store(node.channel(1), {.cache_bytes = std::uint64_t{8} << 30});
  const Bytes tile(argument(2), 3), block(64 << 10, 4);
  for (long key = 0; key < 2 * count && !node.rank(); ++key) store.publish(key, tile, ignore);
  if (!node.rank()) return store.publish(special, block, ignore), meet(node), pause_for(100);
  meet(node), get_others(store, 0, count, 0), get_others(store, count, 2 * count, 1);
  pause_for(1), get_special(store, 1000), judge_special("the urgent get");
}

// COUNT: rank 1 gets that many blocks whose pages take 12 s to come, and then an ordinary one.
void slow_blocks(Node& node) {
  const long count = argument(1);
  constexpr std::size_t size = 256 << 10;
  Store store(node.channel(1));
  const Bytes block(size, 4);
  if (!node.rank()) {
    const char* const slow = slow_memory(count * size, 12);
    for (long key = 0; key < count; ++key) store.publish(key, {slow + key * size, size}, ignore);
    return store.publish(special, block, ignore), meet(node), pause_for(100);
  }
  meet(node), get_others(store, 0, count, 0);
  pause_for(3), get_special(store, 0), judge_special("the get of an ordinary block");
}

// Rank 0 sends A and then B, each gathered behind the same prefix. A is refused. Its callback only
// records that, for a look after both posts.
void shared_prefix(Node& node) {
  if (node.rank()) {
    std::string text = "??";
    const Completion done = TRY(node.receive(0, 7, {text.data(), 2}, THEN));
    judge(!done.ok() || text[1] == 'A', "the receive for A got %s",
          done.ok() ? &text[1] : name_of(done.error.code).data());
    _exit(9);
  }
  const Channel side = node.channel(1);
  static Tally cancelled, sent;
  const OperationId first = side.receive(0, 0, {}, [](Completion done) { cancelled.add(done); });
  for (Tag tag = 1; tag < max_pending_operations; ++tag) side.receive(0, tag, {}, ignore);
  const char* const text = "##AB";
  const std::array<ConstBuffer, 2> a{{{text, 1}, {text + 2, 1}}};
  const std::array<ConstBuffer, 2> b{{{text + (control ? 1 : 0), 1}, {text + 3, 1}}};
  node.send_gather(1, 7, a, [](Completion done) { sent.add(done); });
  side.cancel(first);
  if (!within(30, [] { return cancelled.bad && sent.bad; })) quit("no refusal");
  pause_for(0.1), node.send_gather(1, 7, b, ignore), pause_for(100);
}

int main(int, char** argv) {
  return run_case(argv, {{"third_priority", third_priority},
                         {"slow_blocks", slow_blocks},
                         {"shared_prefix", shared_prefix}});
}
