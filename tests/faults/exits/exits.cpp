// What happens to messages while a process ends. Two ranks.
#include <landfall/coroutine.hpp>
#include <optional>

#include "common.hpp"

std::atomic<long>* const counters = shared_counters();
std::atomic<long>&queued = counters[0], &exiting = counters[1], &heard = counters[2];

/// Counts what enters the ready queue, whether or not it ever runs.
struct CountingQueue : ReadyQueue {
  ThreadPool pool{1};
  void push(Batch batch) noexcept override {
    queued += batch.size();
    pool.push(std::move(batch));
  }
};

/// Rank 1 calls exit(0) with receives posted, and its exit takes a while to flush a pipe.
int confirms_unqueued() {
  constexpr int count = 1000;
  const Options options = Options::from_environment();
  if (options.rank == 1) {
    CountingQueue queue;
    Node node = Node::join(options, queue);
    meet(node);
    queued = 0;
    std::vector<long> records(count);
    for (long& record : records) node.receive(0, 7, {&record, sizeof record}, [](Completion) {});
    static char buffer[1 << 20];
    FILE* const results = popen("sleep 2; cat > /dev/null", "w");
    setvbuf(results, buffer, _IOFBF, sizeof buffer);
    for (int line = 0; line < 20'000; ++line) std::fprintf(results, "result %d\n", line);
    sleep_for(100ms);
    if (is_control()) node.close(), queued = 0;
    exiting = 1;
    std::exit(0);
  }
  ThreadPool pool;
  Node node = Node::join(options, pool);
  meet(node);
  if (!await(20, [] { return exiting == 1; })) return 2;
  sleep_for(500ms);
  std::vector<long> records(count);
  std::atomic<int> succeeded = 0, over = 0;
  for (long& record : records)
    node.send(1, 7, {&record, sizeof record},
              [&](Completion done) { succeeded += done.ok(), ++over; });
  await(20, [&] { return over == count; });
  say("over=%d succeeded=%d queued=%ld", over.load(), succeeded.load(), queued.load());
  node.close();
  return 0;
}

/// Rank 0's send fails while its worker is in a long task. Then it calls exit(0).
int failure_in_queue(bool by_drain) {
  ThreadPool pool;
  Node node = Node::join(Options::from_environment(), pool);
  meet(node);
  if (node.rank() == 1) {
    // It never receives. In the control the send is still pending at the exit.
    await(20, [] { return exiting >= (is_control() ? 2 : 1); });
    sleep_for(is_control() ? 1s : 0s);
    return 0;
  }
  pool.submit([] { sleep_for(30s); });
  static const long record = 42;
  const auto hear = [](Completion done) { heard += !done.ok(), say("heard=%s", code_of(done)); };
  if (by_drain) {
    if (node.send_copy(1, 7, {&record, sizeof record}) != ErrorCode::ok) return 2;
    node.drain(hear);
  } else {
    node.send(1, 7, {&record, sizeof record}, hear);
  }
  sleep_for(200ms);
  exiting = 1;
  sleep_for(1s);
  say("exiting=%d", 1);
  exiting = 2;
  std::exit(0);
}

/// Rank 0 leaves a copied record pending, which nobody receives.
int quick() {
  ThreadPool pool;
  Node node = Node::join(Options::from_environment(), pool);
  meet(node);
  if (node.rank() == 1) return await(20, [] { return exiting == 1; }), sleep_for(1s), 0;
  const long record = 42;
  if (node.send_copy(1, 7, {&record, sizeof record}) != ErrorCode::ok) return 2;
  sleep_for(200ms);
  say("exiting=%d", 1);
  exiting = 1;
  is_control() ? std::exit(0) : std::quick_exit(0);
  return 2;
}

/// The ranks take turns. Rank 1 gets the last record and calls exit(0), and rank 0 waits for a
/// drain.
int confirmation() {
  ThreadPool pool;
  Node node = Node::join(Options::from_environment(), pool);
  meet(node);
  const Rank other = 1 - node.rank();
  long record = 0;
  for (int turn = 0; turn <= 400; ++turn) {
    if (turn % 2 != node.rank()) {
      block_on_success([&](auto then) { node.receive(other, 7, {&record, 8}, std::move(then)); });
    } else if (node.send_copy(other, 7, {&record, 8}) != ErrorCode::ok) {
      return 2;
    }
  }
  if (node.rank() == 1) {
    heard = 1;
    if (is_control()) node.close();
    std::exit(0);
  }
  const Completion drained = block_on([&](auto then) { node.drain(std::move(then)); });
  await(5, [] { return heard == 1; });
  say("received=%ld drain=%s %s", heard.load(), code_of(drained), drained.error.message.c_str());
  return 0;
}

/// Rank 0 takes one result from each of two others. Rank 1 is done first, and calls exit(0).
int farewell() {
  ThreadPool pool;
  Node node = Node::join(Options::from_environment(), pool);
  meet(node);
  long result = 0;
  if (node.rank() != 0) {
    sleep_for(node.rank() == 1 ? 0s : 3s);
    block_on([&](auto then) { node.send(0, 7, {&result, 8}, std::move(then)); });
    if (is_control()) node.close();
    std::exit(0);
  }
  for (const char* name : {"first", "second"}) {
    const Completion done = block_on([&](auto then) {
      node.receive(Sources::any(), 7, {&result, 8}, std::move(then));
    });
    say("%s=%s %s", name, code_of(done), done.error.message.c_str());
  }
  return 0;
}

/// Rank 0 drops the `Pending` of a send, which then fails.
int dropped_pending() {
  ThreadPool pool;
  Node node = Node::join(Options::from_environment(), pool);
  meet(node);
  if (node.rank() == 1) return sleep_for(500ms), 0;
  static const long record = 42;
  if (is_control()) {
    node.send(1, 7, {&record, 8}, {});
  } else {
    std::ignore = async_send(node, 1, 7, {&record, 8});
  }
  const Completion drained = block_on([&](auto then) { node.drain(std::move(then)); });
  say("drain=%s close=%s", code_of(drained), name_of(node.close().code).data());
  return 0;
}

/// The node is static. Rank 0 meets an error of its own while a record is pending, and calls
/// exit(3).
int own_status() {
  static ThreadPool pool;
  // The only difference is whether its destructor is registered before or after the join.
  const Node* node = nullptr;
  if (is_control()) {
    static std::optional<Node> made_first;
    node = &made_first.emplace(Node::join(Options::from_environment(), pool));
  } else {
    static Node joined = Node::join(Options::from_environment(), pool);
    node = &joined;
  }
  meet(*node);
  if (node->rank() == 1) return await(20, [] { return exiting == 1; }), sleep_for(1s), 0;
  const long record = 42;
  if (node->send_copy(1, 7, {&record, 8}) != ErrorCode::ok) return 2;
  say("exiting=%d", 1);
  exiting = 1;
  std::exit(3);
}

int main(int, char** arguments) {
  const std::string mode = arguments[1];
  if (mode == "status") return own_status();
  if (mode == "confirmation") return confirmation();
  if (mode == "farewell") return farewell();
  if (mode == "pending") return dropped_pending();
  if (mode == "confirms") return confirms_unqueued();
  if (mode == "quick") return quick();
  return failure_in_queue(mode == "drain");
}
