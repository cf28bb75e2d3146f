// Rank 0 has lowered workers, whose tasks send alerts to rank 1. Meanwhile its ordinary threads
// compute. Its main thread sends one alert each millisecond and times the post. Rank 1 times round
// trips on channel 0.
#include "common.hpp"

int main(int, char** argv) {
  const int computing = std::atoi(argv[1]);
  const double lasts = std::atof(argv[2]);
  const Options options = Options::from_environment();
  ThreadPool pool(8, options.rank == 0 ? WorkerClass::background : WorkerClass::normal);
  Node node = Node::join(options, pool);
  const Channel alerts = node.channel(7);
  if (!is_control()) alerts.make_urgent();
  auto* const shared = shared_counters();
  static const long word = 1;
  static const ConstBuffer record(&word, sizeof word);
  const auto ignore = [](Completion) {};
  if (node.rank() == 1) {
    alerts.subscribe_range({}, {}, [](Message) {});
    double slowest = 0;
    std::string result = "ok";
    for (const double end = seconds() + lasts; seconds() < end && result == "ok"; sleep_for(1ms)) {
      const double began = seconds();
      result = code_of(block_on([&](auto then) { node.send(0, 1, record, std::move(then)); }));
      slowest = std::max(slowest, seconds() - began);
    }
    say("round_trip_ms=%.0f result=%s", slowest * 1e3, result.c_str());
    shared[0] = 1;
    await(30, [&] { return shared[1] == 1; });
    _exit(0);
  }
  node.subscribe(1, {.messages = 1 << 20}, [](Message) {}, {}, {.at_once = true});
  std::atomic<long> pending = 0;
  for (Tag tag = 0; tag < 8; ++tag) {
    pool.submit([&, tag] {
      for (;;) {
        if (pending > 1000) {
          sleep_for(100us);
          continue;
        }
        ++pending;
        alerts.send(1, tag, record, AtOnce([&](Completion) { --pending; }));
      }
    });
  }
  sleep_for(300ms);
  for (int n = 0; n < computing; ++n) {
    std::thread([] {
      for (volatile long sum = 0;;) sum = sum + 1;
    }).detach();
  }
  double slowest = 0;
  for (; shared[0] == 0; sleep_for(1ms)) {
    const double began = seconds();
    alerts.send(1, 99, record, AtOnce(ignore));
    slowest = std::max(slowest, seconds() - began);
  }
  say("post_ms=%.0f", slowest * 1e3);
  shared[1] = 1;
  sleep_for(100ms);
  _exit(0);
}
