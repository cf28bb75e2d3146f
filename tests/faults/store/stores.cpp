// Cases for the store.
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "common.hpp"

void ignore(Completion) {}

// In each of 8 views, rank 1 makes a store with a cache of 128 MiB, fills it, and destroys it.
// KEEP: it keeps one Pinned of 4 KiB from each.
void old_caches(Node& node) {
  const Bytes tile(4 << 20, 1), record(4096, 2);
  std::vector<Pinned> kept;
  const double before = resident_mib();
  for (int round = 0; round < 8; ++round) {
    const View view = next_view(node);
    Store store(view.channel(1), {.cache_bytes = 128 << 20});
    for (BlockKey key = 0; key < 32 && !node.rank(); ++key)
      store.publish(key, key ? tile : record, ignore);
    for (BlockKey key = 0; key < 32 && node.rank(); ++key)
      if (Pinned block = get(store, 0, key); !key && argument(1)) kept.push_back(block);
    (void)TRY(view.collectives().barrier(THEN));
  }
  const View view = next_view(node);
  const auto grown = [&] { return resident_mib() - before; };
  if (node.rank())
    within(5, [&] { return grown() < 160; }),
        judge(grown() < 160,
              "after 8 views, with no store left and %zu KiB pinned, the rank has grown by %.0f "
              "MiB; one cache is 128",
              kept.size() * 4, grown());
  AWAIT(view.collectives().barrier(THEN));
  (void)node.close();
}

// Rank 0 waits in a get_all for its own key 1, which it has published, and for rank 1's key 2. It
// withdraws key 1, and tells rank 1 once that is released.
void waiting_get_all(Node& node) {
  Store store(node.channel(1));
  Bytes own(1 << 20, 'a'), theirs(1 << 20, 'x');
  if (node.rank()) return meet(node), store.publish(2, theirs, ignore), meet(node);
  std::atomic<bool> is_released = false;
  std::atomic<char> seen = 0;
  store.publish(1, own, [&](Completion) { is_released = true; });
  const auto post = [&] {
    store.get_all({{0, 1}, {1, 2}}, [&](Completion done, std::vector<Pinned> blocks) {
      must(done), seen = blocks[0].as<char>()[0];
    });
  };
  if (!control) post();
  pause_for(0.5), store.withdraw(1);
  const bool was_released = within(15, [&] { return is_released.load(); });
  Bytes next(1 << 20, 'b');
  store.publish(1, next, ignore);
  if (control) post();
  meet(node);
  if (!within(15, [&] { return seen != 0; })) quit("the get_all did not end");
  judge(was_released && seen == 'b', "`released` %s, and the get_all then gave the %s block",
        was_released ? "ran" : "had not run 15 s after the withdraw",
        seen == 'b' ? "key's next" : "withdrawn");
  meet(node);
}

// Ranks 2 and up get a block of rank 0's, and then stop. Rank 1 gets it after them.
void silent_holders(Node& node) {
  Store store(node.channel(1));
  const Bytes tile(argument(1), 5);
  if (!node.rank()) store.publish(1, tile, ignore);
  if (node.rank() >= 2) get(store, 0, 1);
  meet(node), pause_for(1);
  if (node.rank() >= 2 && !control) raise(SIGSTOP);
  if (node.rank() != 1) return pause_for(100);
  pause_for(argument(2));
  Tally tally;
  const double began = now();
  store.get(0, 1, [&](Completion done, const Pinned&) { tally.add(done); });
  within(70, [&] { return tally.ended() > 0; });
  const double took = now() - began;
  judge(tally.good && took < 10,
        "a get of %zu KiB from a healthy owner %s after %.1f s, and had tried %lu silent relays %s",
        tile.size() >> 10,
        tally.good  ? "ended"
        : tally.bad ? "failed"
                    : "still waits",
        took, inspect(store).failed_relays, tally.error().c_str());
  _exit(9);
}

// BYTES COMMAND: rank 2 gets a block of rank 0's, and then runs the command, which slows its link.
// Rank 1 gets the block after that. In the control the link is as slow, but rank 2 has not got the
// block.
void slow_holder(Node& node) {
  Store store(node.channel(1));
  const Bytes tile(argument(1), 5);
  if (!node.rank()) store.publish(1, tile, ignore);
  if (node.rank() == 2 && !control) get(store, 0, 1);
  if (node.rank() == 2 && system(arguments[3])) quit("no tbf");
  meet(node);
  if (node.rank() != 1) return pause_for(100);
  Tally tally;
  const double began = now();
  store.get(0, 1, [&](Completion done, const Pinned&) { tally.add(done); });
  within(30, [&] { return tally.ended() > 0; });
  const double took = now() - began;
  const StoreSnapshot counts = inspect(store);
  judge(tally.good && took < 5,
        "a get of %zu KiB from an idle owner %s after %.1f s, with %lu KiB from the owner and %lu "
        "from the slow rank %s",
        tile.size() >> 10,
        tally.good  ? "ended"
        : tally.bad ? "failed"
                    : "still waits",
        took, counts.bytes_from_owners >> 10, counts.bytes_from_relays >> 10,
        tally.error().c_str());
  _exit(9);
}

// COUNT BYTES: rank 1 posts that many gets of rank 0's blocks, and three seconds later an urgent
// one of 64 KiB. The control has 256 pending at a time.
void urgent_get(Node& node) {
  const long count = argument(1);
  Store store(node.channel(1));
  const Bytes block(argument(2), 3), urgent(64 << 10, 4);
  for (long key = 0; key <= count && !node.rank(); ++key)
    store.publish(key, key < count ? block : urgent, ignore);
  inspect(store), meet(node);
  if (!node.rank()) return pause_for(100);
  static Tally tally;
  std::thread([&] {
    for (long key = 0; key < count; ++key) {
      while (control && key - tally.ended() >= 256) pause_for(0.001);
      store.get(0, key, [](Completion done, const Pinned&) { tally.add(done); });
    }
  }).detach();
  pause_for(3);
  const double began = now();
  const long before = tally.good;
  AWAIT(store.get(0, count, [then = THEN](Completion done, const Pinned&) mutable { then(done); },
                  {.priority = 1000}));
  judge(
      now() - began < 3,
      "a get of priority 1000 took %.1f s, while %ld of the %ld remaining gets of priority 0 ended",
      now() - began, tally.good - before, count - before);
  _exit(9);
}

// Rank 0 publishes a block whose pages take 20 s to come, and ranks 1 and 2 get it. In the control
// only rank 1 does. A second later, rank 0 multicasts a tile from ordinary memory to them, on
// another channel.
void slow_page(Node& node) {
  Store store(node.channel(1));
  constexpr std::size_t size = 4 << 20;
  if (!node.rank()) {
    void* const slow =
        mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    const int faults = syscall(SYS_userfaultfd, O_CLOEXEC);
    uffdio_api api{.api = UFFD_API};
    uffdio_register range{.range = {reinterpret_cast<std::uintptr_t>(slow), size},
                          .mode = UFFDIO_REGISTER_MODE_MISSING};
    if (faults < 0 || ioctl(faults, UFFDIO_API, &api) || ioctl(faults, UFFDIO_REGISTER, &range))
      quit("no userfaultfd");
    std::thread([faults] { pause_for(20), close(faults); }).detach();
    store.publish(1, {slow, size}, ignore);
  }
  meet(node);
  if (node.rank() == 1 || (node.rank() == 2 && !control))
    store.get(0, 1, [](Completion done, const Pinned&) { must(done); });
  pause_for(1), meet(node);
  Bytes tile(16 << 20, node.rank() ? 0 : 7);
  const double began = now();
  Collectives& all = node.collectives();
  must(node.rank() ? TRY(all.receive_multicast(0, Sources::any(), 1, tile, THEN))
                   : TRY(all.multicast(Sources::any(), 1, tile, THEN)));
  if (node.rank()) return pause_for(100);
  judge(now() - began < 5, "a multicast from ordinary memory, on another channel, took %.1f s",
        now() - began);
  _exit(9);
}

// COUNT GAP_US: rank 1 has COUNT gets waiting for rank 0 to publish. It then gets one of rank 2's
// blocks every GAP_US, until it hears of an error or 25 s have passed, and rank 2 is killed after
// the first second.
void steady_gets(Node& node) {
  Store store(node.channel(1));
  const Bytes block(4096, 3);
  if (node.rank() == 2) store.publish(1, block, ignore);
  for (long key = 0; key < argument(1) && node.rank() == 1; ++key)
    store.get(0, key, [](Completion done, const Pinned&) { must(done); });
  pause_for(2), meet(node);
  if (node.rank() == 2) pause_for(1), raise(SIGKILL);
  if (node.rank() != 1) return pause_for(100);
  static Tally tally;
  const double fault = now() + 1;
  long posted = 0;
  for (double next = now(); !tally.bad && now() < fault + 25; ++posted) {
    store.get(2, 1, [](Completion done, const Pinned&) { tally.add(done); });
    for (next += argument(2) * 1e-6; now() < next;) {
    }  // A task.
  }
  within(15, [&] { return tally.bad > 0; });
  judge(tally.bad && now() - fault <= 10,
        "the first get failed %.1f s after its owner was killed, when %ld had been posted since",
        now() - fault, posted - tally.good);
  _exit(9);
}

// BYTES: rank 1 gets blocks of that size, 64 at a time, until twice its cache of 256 MiB has come.
// It keeps none.
void cache_size(Node& node) {
  const long cap = 256 << 20, size = argument(1), count = 2 * cap / size / 64 * 64;
  Store store(node.channel(1), {.cache_bytes = cap});
  const Bytes block(size, 3);
  for (long key = 0; key < count && !node.rank(); ++key) store.publish(key, block, ignore);
  meet(node);
  const double before = resident_mib();
  Tally tally;
  for (long key = 0; key < count && node.rank(); ++key) {
    while (key - tally.ended() >= 64) pause_for(0.0001);
    store.get(0, key, [&](Completion done, const Pinned&) { must(done), tally.add(done); });
  }
  if (node.rank()) {
    within(20, [&] { return tally.ended() == count; });
    const double grown =
        resident_mib() - before;  // A sixteenth is for free pages, and another for all else.
    judge(grown <= 256 * 1.125 + 4, "with blocks of %ld bytes, a cache of 256 MiB takes %.0f MiB",
          size, grown);
  }
  meet(node);
}

// COUNT TILES MS: rank 1 has COUNT tasks of 1 ms. Each needs three of the tiles, and the cache has
// room for 16 tiles. Meanwhile rank 2 times records to rank 1 and back, on another channel. The
// control posts a get only when there is room for it.
void deep_line(Node& node) {
  const long count = argument(1), tiles = argument(2);
  Store store(node.channel(1), {.cache_bytes = 8 << 20});
  const Bytes block(512 << 10, 3);
  Bytes word(4096), answer(4096);
  for (long key = 0; key < tiles && !node.rank(); ++key) store.publish(key, block, ignore);
  static std::multimap<long, std::vector<Pinned>> ready;
  static std::mutex mutex;
  long posted = 0;
  const auto post = [&] {
    const long task = posted++;
    store.get_all({{0, BlockKey(random() % tiles)},
                   {0, BlockKey(random() % tiles)},
                   {0, BlockKey(random() % tiles)}},
                  [task](Completion done, std::vector<Pinned> blocks) {
                    const std::scoped_lock lock(mutex);
                    if (done.ok()) ready.emplace(task, std::move(blocks));
                  });
  };
  meet(node);
  while (node.rank() == 1 && posted < (control ? 5 : count)) post();
  pause_for(3), meet(node);
  std::atomic<long> ran = 0;
  if (node.rank() == 1) {
    std::thread([&] {
      for (; ran < count; pause_for(0.001)) {
        std::unique_lock lock(mutex);
        if (ready.empty()) continue;
        ready.erase(ready.begin()), ++ran, lock.unlock();
        if (posted < count) post();
      }
    }).detach();
    do AWAIT(node.receive(2, 1, word, THEN));
    while (memcpy(answer.data(), &ran, 8), TRY(node.send(2, 1, answer, THEN)).ok());
  }
  if (node.rank() != 2) return pause_for(100);
  std::vector<double> trips;
  for (const double end = now() + 8; now() < end; pause_for(0.003)) {
    const double began = now();
    AWAIT(node.send(1, 1, word, THEN)), AWAIT(node.receive(1, 1, answer, THEN));
    trips.push_back((now() - began) * 1e3);
  }
  std::ranges::sort(trips);
  long tasks;
  memcpy(&tasks, answer.data(), 8);
  const double median = trips[trips.size() / 2];
  judge(median < argument(3) && tasks > 0,
        "a record's round trip takes %.1f ms (median; the longest %.0f ms), and %ld tasks of 1 ms "
        "ran in 8 s",
        median, trips.back(), tasks);
  _exit(9);
}

// COUNT TILES: as in deep_line, but every other task's tiles are rank 2's, and rank 2 is stopped.
// In the control, rank 1 then runs no more tasks.
void deep_line_loss(Node& node) {
  const long count = argument(1), tiles = argument(2);
  Store store(node.channel(1), {.cache_bytes = 8 << 20});
  const Bytes block(512 << 10, 3);
  for (long key = 0; key < tiles && node.rank() != 1; ++key) store.publish(key, block, ignore);
  static std::multimap<long, std::vector<Pinned>> ready;
  static std::mutex mutex;
  static Tally tallies[3];
  for (long task = 0; task < count && node.rank() == 1; ++task) {
    const Rank owner = task % 2 * 2;
    store.get_all({{owner, BlockKey(random() % tiles)},
                   {owner, BlockKey(random() % tiles)},
                   {owner, BlockKey(random() % tiles)}},
                  [=](Completion done, std::vector<Pinned> blocks) {
                    const std::scoped_lock lock(mutex);
                    if (tallies[owner].add(done); done.ok()) ready.emplace(task, std::move(blocks));
                  });
  }
  pause_for(4), meet(node);
  if (node.rank() == 2) pause_for(1), raise(SIGSTOP);
  if (node.rank() != 1) return pause_for(100);
  const double fault = now() + 1;
  for (; tallies[2].ended() < count / 2 && now() < fault + 60; pause_for(0.001)) {
    const std::scoped_lock lock(mutex);
    if (!ready.empty() && !control) ready.erase(ready.begin());
  }
  judge(now() - fault <= 10 && !tallies[0].bad,
        "%.1f s after their owner stopped, %ld of its %ld gets had ended", now() - fault,
        tallies[2].ended(), count / 2);
  _exit(9);
}

// COUNT BYTES: each other rank gets COUNT blocks of rank 0's, all at once, through a cache of the
// default size.
void busy_owner(Node& node) {
  const long count = argument(1);
  Store store(node.channel(1));
  const Bytes block(argument(2), 3);
  for (long key = 0; key < count * (node.size() - 1) && !node.rank(); ++key)
    store.publish(key, block, ignore);
  inspect(store), meet(node);
  const double before = resident_mib();
  static Tally tally;
  for (long key = 0; key < count && node.rank(); ++key)
    store.get(0, count * (node.rank() - 1) + key,
              [&](Completion done, const Pinned&) { must(done), tally.add(done); });
  if (node.rank() && !within(80, [&] { return tally.ended() == count; })) quit("too slow");
  meet(node);
  const double grown = resident_mib("VmHWM:") - before;
  if (!node.rank())
    judge(grown <= 240, "serving %u ranks' %ld gets of %zu bytes made the owner grow by %.0f MiB",
          node.size() - 1, count, block.size(), grown);
  meet(node), (void)node.close();
}

int main(int, char** argv) {
  return run_case(argv, {{"old_caches", old_caches},
                         {"waiting_get_all", waiting_get_all},
                         {"silent_holders", silent_holders},
                         {"cache_size", cache_size},
                         {"slow_holder", slow_holder},
                         {"urgent_get", urgent_get},
                         {"slow_page", slow_page},
                         {"steady_gets", steady_gets},
                         {"deep_line", deep_line},
                         {"deep_line_loss", deep_line_loss},
                         {"busy_owner", busy_owner}});
}
