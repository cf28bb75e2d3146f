// The limit on pending operations, and the process's limit on mappings. Two ranks.
#include <fstream>

#include "common.hpp"

std::atomic<long>* const counters = shared_counters();

/// Rank 0 sends numbered records on one tag, and stops once it hears of a failure.
void slip(const Node& node, ThreadPool& pool) {
  constexpr long limit = 1 << 20;
  std::atomic<long>&phase = counters[0], &taken = counters[1];
  static std::vector<long> records(limit + 2000);
  if (node.rank() == 1) {
    await(60, [&] { return phase == 1; });
    long gap_at = -1, got = -1;
    static std::atomic<long> over = 0, good = 0;
    // The window keeps this rank far from the limit.
    for (long next = 0; phase != 3; sleep_for(1ms)) {
      for (; next < over + 50'000 && next < std::ssize(records); ++next)
        node.receive(0, 7, {&records[next], 8},
                     [&](Completion done) { good += done.ok(), taken = ++over; });
    }
    sleep_for(200ms);
    for (long i = good; i-- > 0;) {
      if (records[i] != i) gap_at = i, got = records[i];
    }
    return say("received=%ld gap_at=%ld got=%ld", good.load(), gap_at, got);
  }
  static std::atomic<long> posted = 0, over = 0, refused = 0, posted_when_heard = -1,
                           over_when_heard = -1;
  // The worker holds a few successes, whose operations it frees only when it gets to them.
  static std::atomic<bool> may_run = false, may_hear = false;
  const auto post = [&] {
    const long number = records[posted] = posted;
    node.send(1, 7, {&records[number], 8}, [](Completion done) {
      if (!done.ok() && refused++ == 0)
        posted_when_heard = posted.load(), over_when_heard = over.load();
      ++over;
    });
    ++posted;
  };
  const long first_part = is_control() ? limit - 2000 : limit;
  while (posted < first_part - 1000) post();
  pool.submit([] { await(60, [] { return may_run.load(); }); });
  phase = 1;
  await(60, [&] { return taken >= 5000; });
  sleep_for(200ms);
  pool.submit([] { may_hear = true, await(60, [] { return !may_hear; }); });
  while (posted < first_part + 100) post();
  may_run = true;
  await(60, [] { return may_hear.load(); });
  while (posted < first_part + 200) post();
  may_hear = false;
  await(60, [] { return over == posted; });
  say("posted=%ld over=%ld refused=%ld posted_when_heard=%ld over_when_heard=%ld", posted.load(),
      over.load(), refused.load(), posted_when_heard.load(), over_when_heard.load());
  phase = 3;
  sleep_for(1s);
}

/// Rank 1 keeps a subscription's messages, within its limits, and then posts one receive.
void held(const Node& node) {
  const long count = is_control() ? 1'000'000 : 1'100'000;
  static long record = 0;
  std::atomic<long>& phase = counters[0];
  if (node.rank() == 0) {
    static std::atomic<long> over = 0;
    node.send(1, 8, {&record, 8}, [](Completion) {});
    for (long sent = 0; phase == 0; sleep_for(1ms)) {
      for (; sent < count && sent < over + 20'000; ++sent)
        node.send(1, 7, {&record, 8}, [](Completion) { ++over; });
    }
    return;
  }
  static std::vector<Message> kept;
  static std::atomic<long> size = 0;
  node.subscribe(7, {.bytes = 64 << 20, .messages = 2'000'000}, [](Message message) {
    kept.push_back(std::move(message));
    ++size;
  });
  // A fix may also make the sender wait.
  for (long last = -1; size < count && std::exchange(last, size) != size;)
    await(3, [&] { return size == count; });
  const Completion done = block_on([&](auto then) {
    node.receive(0, 8, {&record, 8}, std::move(then));
  });
  say("held=%ld receive=%s %s", size.load(), code_of(done), done.error.message.c_str());
  kept.clear();
  phase = 1;
}

/// Rank 0 posts one send while 2^20 receives are pending.
void refusal(const Node& node) {
  static long record = 0;
  std::atomic<long>& phase = counters[0];
  if (node.rank() == 1) return void(await(60, [&] { return phase == 1; }));
  for (long i = 0; i < (is_control() ? 1000 : 1 << 20); ++i)
    node.receive(1, 8, {&record, 8}, [](Completion) {});
  // In the control the send fails too, but because of its buffer.
  const Completion done = block_on([&](auto then) {
    node.send(1, 77, {is_control() ? nullptr : &record, 8}, std::move(then));
  });
  say("code=%s peer=%u tag=%lu text: %s", code_of(done), done.peer, done.tag,
      done.error.message.c_str());
  phase = 1;
}

long mappings() {
  const int file = open("/proc/self/maps", O_RDONLY);
  long lines = 0;
  char text[4096];
  for (long bytes; (bytes = read(file, text, sizeof text)) > 0;)
    lines += std::count(text, text + bytes, '\n');
  close(file);
  return lines;
}

/// Rank 1 posts receives for tiles that lie in one arena, and gives back each tile's pages after
/// use.
void tiles(const Node& node, long count, long spare_mappings) {
  const std::size_t size = is_control() ? (4 << 20) - 4096 : 4 << 20, stride = (4 << 20) + 4096;
  static std::atomic<long> over = 0, good = 0;
  if (node.rank() == 0) {
    static std::vector<char> tile(size, 1);
    meet(node);
    for (long i = 0; i < count; ++i) node.send(1, i, tile, [](Completion) { ++over; });
    await(100 + count / 100.0, [&] { return over == count; });
    return;
  }
  const auto map = [](std::size_t bytes, int protection) {
    return static_cast<char*>(
        mmap(nullptr, bytes, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  };
  char* const arena = map(count * stride, PROT_READ | PROT_WRITE);
  long limit = 0;
  std::ifstream("/proc/sys/vm/max_map_count") >> limit;
  if (arena == MAP_FAILED || limit > 2'000'000) _exit(2);
  // To scale the test down, the program has taken the other mappings itself.
  for (long i = mappings(); i < limit - spare_mappings; ++i)
    map(4096, i % 2 ? PROT_NONE : PROT_READ);
  const long before = mappings();
  for (long i = 0; i < count; ++i) {
    node.receive(0, i, {arena + i * stride, size}, [=](Completion done) {
      madvise(arena + i * stride, stride, MADV_DONTNEED);
      good += done.ok(), ++over;
    });
  }
  meet(node);
  await(100 + count / 100.0, [&] { return over == count; });
  bool has_thread = true;
  try {
    std::thread([] {}).join();
  } catch (const std::exception&) {
    has_thread = false;
  }
  say("tiles=%ld before=%ld after=%ld limit=%ld new_thread=%d", good.load(), before, mappings(),
      limit, has_thread);
}

int main(int, char** arguments) {
  const std::string mode = arguments[1];
  ThreadPool pool;
  Node node = Node::join(Options::from_environment(), pool);
  meet(node);
  if (mode == "slip") slip(node, pool);
  if (mode == "refusal") refusal(node);
  if (mode == "held") held(node);
  if (mode == "tiles") tiles(node, std::atol(arguments[2]), std::atol(arguments[3]));
  node.close();
  _exit(0);
}
