// A model-made test of the places that refused posts keep.

#include <array>
#include <csignal>

#include "common.hpp"

namespace {

constexpr Tag tag = 7;
constexpr Tag first_filler = 1000;

/// Reaches the limit with receives on a channel of their own, and returns the first.
OperationId fill(const Node& node, std::size_t pending = 0) {
  const Channel side = node.channel(1);
  const OperationId first = side.receive(node.rank(), first_filler, {}, [](const Completion&) {});
  for (Tag i = 1; i < max_pending_operations - pending; ++i)
    side.receive(node.rank(), first_filler + i, {}, [](const Completion&) {});
  return first;
}

void make_room(const Node& node) {
  node.channel(1).revoke("to make room");
  while (!block_on([&](auto then) { node.drain(std::move(then)); }).ok()) sleep_for(10ms);
}

void await_engine(const Node& node) {
  block_on<Snapshot>([&](auto then) { node.inspect(std::move(then)); });
}

std::string take(const Node& node, Rank source) {
  char letter = '?';
  const Completion done = block_on([&](auto then) {
    node.receive(source, tag, {&letter, 1}, std::move(then));
  });
  return done.ok() ? std::string(1, letter) : code_of(done);
}

void send_until_taken(const Node& node, const char* letter, std::atomic<int>& sent) {
  node.send(1, tag, {letter, 1}, [&node, letter, &sent](const Completion& done) {
    say("send %c: %s", *letter, code_of(done));
    if (done.error.code == ErrorCode::no_room) return send_until_taken(node, letter, sent);
    ++sent;
  });
}

/// The only worker repeats each refused send from its callback, and so in their order.
void repeat(const Node& node, ThreadPool& pool) {
  if (node.rank() == 1) {
    say("first=%s", take(node, 0).c_str());
    return say("second=%s", take(node, 0).c_str());
  }
  const OperationId other = fill(node);
  await_engine(node);
  std::atomic<int> sent = 0;
  pool.submit([] { sleep_for(500ms); });
  if (is_control()) node.cancel(other);
  send_until_taken(node, "A", sent);
  if (!is_control()) node.cancel(other);
  sleep_for(100ms);
  send_until_taken(node, "B", sent);
  await(20, [&] { return sent == 2; });
}

/// Rank 0 has a receive refused. Then rank 1 is replaced, and the new process sends A and B.
void restart(const Node& node) {
  std::atomic<long>& may_crash = *shared_counters();
  if (node.rank() == 1 && node.generation() == 0) {
    await(60, [&] { return may_crash != 0; });
    std::raise(SIGKILL);
  }
  if (node.rank() == 1) {
    node.send(0, tag, {"A", 1}, [](const Completion& done) { say("sent=%s", code_of(done)); });
    block_on([&](auto then) { node.send(0, tag, {"B", 1}, std::move(then)); });
    return;
  }
  static std::atomic<bool> is_readmitted = false;
  node.on_peer_event([&node](const PeerEvent& event) {
    if (event.kind == PeerEvent::Kind::ready) node.readmit(event.peer);
    if (event.kind == PeerEvent::Kind::readmitted) is_readmitted = true;
  });
  fill(node);
  if (!is_control()) say("refused=%s", take(node, 1).c_str());
  make_room(node);
  may_crash = 1;
  if (!await(30, [] { return is_readmitted.load(); })) return;
  static char letter = '?';
  const Completion done = block_on([&](auto then) {
    node.receive(1, tag, {&letter, 1}, std::move(then));
  });
  done.ok() ? say("first=%c", letter) : say("first=%s", code_of(done));
}

/// Rank 0 cancels a send and so all later ones on its tag, of which one was refused.
void cancel(const Node& node) {
  if (node.rank() == 1) {
    meet(node);
    say("first=%s", take(node, 0).c_str());
    return say("second=%s", take(node, 0).c_str());
  }
  const auto tell = [](const Completion& done) { say("old send: %s", code_of(done)); };
  const OperationId oldest = node.send(1, tag, {"x", 1}, tell);
  fill(node, is_control() ? 100 : 1);
  node.send(1, tag, {"y", 1}, tell);
  node.cancel(oldest);
  make_room(node);
  meet(node);
  node.send(1, tag, {"A", 1}, [](const Completion&) {});
  block_on([&](auto then) { node.send(1, tag, {"B", 1}, std::move(then)); });
}

/// A `send_copy` follows a refusal whose callback has yet to start, and that repeats the send.
void copy(const Node& node, ThreadPool& pool) {
  if (node.rank() == 1) {
    for (const char* name : {"first", "second", "third"}) say("%s=%s", name, take(node, 0).c_str());
    return;
  }
  const OperationId other = node.receive(0, tag, {}, [](const Completion&) {});
  node.receive(0, tag, {}, [](const Completion&) {});  // The cancel frees this one too.
  fill(node, 2);
  await_engine(node);
  static std::atomic<int> sent = 0;
  pool.submit([] { sleep_for(500ms); });
  node.cancel(other);
  sleep_for(100ms);
  pool.submit([&] {
    if (is_control()) return send_until_taken(node, "B", sent);
    say("copy=%s", name_of(node.send_copy(1, tag, {"B", 1}, [](const Completion&) {})).data());
    sleep_for(100ms);
  });
  send_until_taken(node, "A", sent);
  await(10, [] { return sent == (is_control() ? 2 : 1); });
}

/// Rank 0 posts a refused receive again, with a buffer that it has allocated anew.
void fresh(const Node& node) {
  if (node.rank() == 1) {
    node.send(0, tag, {"A", 1}, [](const Completion& done) { say("sent=%s", code_of(done)); });
    block_on([&](auto then) { node.send(0, tag, {"B", 1}, std::move(then)); });
    return;
  }
  fill(node);
  std::array<char, 2> buffers{};
  const auto receive_into = [&](char& buffer) {
    return block_on([&](auto then) { node.receive(1, tag, {&buffer, 1}, std::move(then)); });
  };
  say("refused=%s", code_of(receive_into(buffers[is_control() ? 1 : 0])));
  make_room(node);
  const Completion done = receive_into(buffers[1]);
  done.ok() ? say("first=%c", buffers[1]) : say("first=%s", code_of(done));
}

}  // namespace

int main(int /*count*/, char** arguments) {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  const std::string mode = arguments[1];
  if (mode == "repeat") repeat(node, pool);
  if (mode == "restart") restart(node);
  if (mode == "cancel") cancel(node);
  if (mode == "fresh") fresh(node);
  if (mode == "copy") copy(node, pool);
}
