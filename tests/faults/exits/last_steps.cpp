// A model-made test of how a process ends, and of a cache whose blocks are all pinned.
#include "../store/common.hpp"

/// The get fails while the only worker is in a long task.
static void failed_get(Node& node, ThreadPool& pool) {
  const Store store(node.channel(1), {.cache_bytes = 1 << 20});
  const Bytes block(2 << 20);
  if (node.rank() == 0) store.publish(0, block, [](const Completion&) {});
  meet(node);
  if (node.rank() == 1) {
    if (!control) pool.submit([] { pause_for(30); });
    store.get(0, 0, [](const Completion& done, const Pinned&) {
      printf("heard=%s\n", name_of(done.error.code).data());
    });
  }
  pause_for(node.rank() == 1 ? 1 : 3);
  puts("exits"), fflush(stdout), std::exit(0);
}

static int own_status(Node& node) {
  node.send(0, 7, {"A", 1}, {});
  printf("receive=%s\n", name_of(TRY(node.receive(0, 7, {}, THEN)).error.code).data());
  fflush(stdout);
  if (control) std::exit(3);
  return 3;
}

static void pinned_cache(Node& node) {
  const long cap = 128 << 20, size = control ? 12288 : 8200, count = cap / size;
  Store store(node.channel(1), {.cache_bytes = cap});
  const Bytes block(size, 3);
  for (long key = 0; key < count && node.rank() == 0; ++key)
    store.publish(key, block, [](const Completion&) {});
  meet(node);
  if (node.rank() == 1) {
    const double before = resident_mib();
    std::vector<Pinned> pins(count);
    for (long key = 0; key < count; ++key) pins[key] = get(store, 0, key);
    // A sixteenth each for free pages and for padding, and an eighth for all else.
    const double grown = resident_mib() - before;
    judge(grown <= 160, "with pinned blocks of %ld bytes, a cache of 128 MiB takes %.0f MiB", size,
          grown);
  }
  meet(node), (void)node.close();
}

int main(int, char** argv) {
  ThreadPool pool(1);
  Node node = Node::join(Options::from_environment(), pool);
  const std::string name = argv[1];
  if (name == "own_status") return own_status(node);
  name == "failed_get" ? failed_get(node, pool) : pinned_cache(node);
}
