#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <limits>
#include <thread>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

using testing::HasSubstr;

class Misuse : public testing::Test {
 protected:
  void expect_refusal(const std::string& naming = {}) {
    const Completion done = done_.next();
    EXPECT_THAT(done, FailedWith(ErrorCode::invalid_argument));
    EXPECT_THAT(done.error.message, HasSubstr(naming));
  }

  void TearDown() override {
    const auto sent = send(node_, 1, tag + 1, pattern(10));
    EXPECT_TRUE(receive(nodes_[1], 0, tag + 1, 10).holds(10)) << "the node no longer works";
    EXPECT_EQ(done_.size(), 0U);
  }

  Completions done_;
  Nodes nodes_{2};
  Node& node_ = nodes_[0];
};

TEST_F(Misuse, ARankOutsideTheJobIsNamedInTheError) {
  for (const Rank bad : {Rank{2}, Rank{4242}, std::numeric_limits<Rank>::max()}) {
    node_.send(bad, tag, {}, done_);
    node_.send_gather(bad, tag, {}, done_);
    node_.receive(bad, tag, {}, done_);
    node_.receive_scatter(Sources::of({1, bad}), tag, {}, done_);
    node_.readmit(bad, done_);
    ASSERT_EQ(node_.send_copy(bad, tag, {}, done_), ErrorCode::ok);
    node_.watch(bad);
    for (int call = 0; call < 6; ++call) expect_refusal(std::to_string(bad));
  }
}

TEST_F(Misuse, AnEmptySetOfSources) {
  node_.receive(Sources::of({}), tag, {}, done_);
  expect_refusal();
}

TEST_F(Misuse, AMessageBeyondTheLimitIsRefusedUnread) {
  const std::byte one{};
  node_.send(1, tag, {&one, max_message_bytes + 1}, done_);
  EXPECT_THAT(done_.next().error.message, HasSubstr(std::to_string(max_message_bytes)));

  const ConstBuffer half(&one, std::size_t{1} << 63);
  node_.send_gather(1, tag, std::array{half, half}, done_);
  EXPECT_EQ(done_.next().delivery, Delivery::not_delivered);
}

TEST_F(Misuse, ANullBufferWithASize) {
  node_.send(1, tag, {nullptr, 10}, done_);
  node_.receive(1, tag, {nullptr, 10}, done_);
  expect_refusal();
  expect_refusal();
}

TEST_F(Misuse, ASecondSubscriptionOnATagLeavesTheFirst) {
  const Inbox<Message> first;
  node_.subscribe(tag, {}, first);
  node_.subscribe(tag, {}, Inbox<Message>(), done_);
  expect_refusal();
  EXPECT_THAT(send(nodes_[1], 0, tag, {}).wait(), Succeeded());
  EXPECT_EQ(first.next().source(), 1U);
}

TEST_F(Misuse, AStandingReceiveThatCouldNeverTakeAnything) {
  node_.subscribe(tag, {}, {}, done_);
  node_.subscribe(tag + 2, {.messages = 0}, Inbox<Message>(), done_);
  node_.on_offer({}, {}, done_);
  node_.on_offer({.first = 5, .last = 4}, Inbox<Offer>(), done_);
  for (int call = 0; call < 4; ++call) expect_refusal();
}

TEST_F(Misuse, EveryCallbackMayBeEmpty) {
  node_.send(0, tag, {}, {});
  node_.receive(0, tag, {}, {});
  node_.on_room({});
  node_.on_peer_event({});
  node_.inspect({});
  node_.drain({});
  node_.barrier({});
  EXPECT_THAT(barrier(nodes_[1]), Succeeded());
}

TEST(AfterClose, EveryCallStillAnswers) {
  Nodes nodes(2);
  Node& node = nodes[0];
  node.close();
  node.close();
  const Completions done;
  node.cancel(node.send(1, tag, {}, done));
  node.send_gather(0, tag, {}, done);
  node.receive(Sources::any(), tag, {}, done);
  node.receive_scatter(1, tag, {}, done);
  EXPECT_EQ(node.send_copy(1, tag, {}, done), ErrorCode::ok);
  node.subscribe(tag, {}, Inbox<Message>(), done);
  node.on_offer({}, Inbox<Offer>(), done);
  node.readmit(1, done);
  node.barrier(done);
  node.revoke("too late");
  node.watch(1);
  for (int call = 0; call < 9; ++call) EXPECT_THAT(done.next(), FailedWith(ErrorCode::closed));
  drain(node);
  EXPECT_EQ(inspect(node).pending_operations, 0U);
}

TEST(FromACallback, ANodeMayBeDestroyed) {
  Nodes nodes(2);
  const Inbox<bool> destroyed;
  const auto pending = receive(nodes[0], 1, tag + 1, 1);
  nodes[0].receive(1, tag, {}, [&](const Completion&) {
    nodes.destroy(0);
    destroyed(true);
  });
  EXPECT_THAT(send(nodes[1], 0, tag, {}).wait(), Succeeded());
  EXPECT_TRUE(destroyed.next());
  EXPECT_THAT(pending.wait(), FailedWith(ErrorCode::closed));
}

// It is the thread sanitizer that sees a post touch a node that is gone.
TEST(AfterACompletion, ANodeMayBeDestroyedBeforeThePostHasReturned) {
  for (int round = 0; round < 20; ++round) {
    Nodes nodes(2);
    const auto received = receive(nodes[1], 0, tag, 0);
    const Completions sent;
    const std::jthread poster([&] { nodes[0].send(1, tag, {}, sent); });
    EXPECT_THAT(sent.next(), Succeeded());
    nodes.destroy(0);
  }
}

void throw_from_a_callback() {
  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join({}, pool);
  node.receive(0, tag, {}, [](const Completion&) { throw std::runtime_error("from a callback"); });
}

TEST(CallbackDeathTest, OneThatThrowsEndsTheProcess) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(throw_from_a_callback(), "from a callback");
}

void fault_on_the_control_thread() {
  std::signal(SIGSEGV, [](int) { std::_Exit(42); });
  struct : ReadyQueue {
    void push(Batch /*batch*/) noexcept override { *const_cast<volatile char*>("constant") = 0; }
  } faulty;
  const Node node = Node::join({}, faulty);
  drain(node);
}

TEST(FaultDeathTest, AFaultOnAProgressThreadReachesTheProgramsHandler) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(fault_on_the_control_thread(), testing::ExitedWithCode(42), "");
}

/// Gives threads such large stacks that the address space has room for just two.
void join_with_room_for_two_threads() {
  constexpr std::size_t stack_bytes = std::size_t{4} << 30;
  ThreadPool pool(1, WorkerClass::normal);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, stack_bytes);
  pthread_setattr_default_np(&attributes);
  std::size_t used_pages = 0;
  std::ifstream("/proc/self/statm") >> used_pages;
  const rlim_t bytes = used_pages * getpagesize() + 5 * stack_bytes / 2;
  const rlimit limit{bytes, bytes};
  setrlimit(RLIMIT_AS, &limit);
  try {
    Node::join({.progress_threads = 4}, pool);
  } catch (const Exception& error) {
    std::fputs(error.what(), stderr);
    std::_Exit(0);
  }
}

TEST(JoinDeathTest, ALimitOnThreadsIsAnErrorAndNoCrash) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(join_with_room_for_two_threads(), testing::ExitedWithCode(0), "progress threads");
}

TEST(BadOptions, AreRefusedByName) {
  const std::vector<std::pair<std::string, Options>> cases{
      {"rank", {.rank = 1, .size = 1}},
      {"size", {.size = 0}},
      {std::to_string(max_ranks), {.size = max_ranks + 1}},
      {"eager", {.eager_bytes = 256 * kib + 1}},
      {"threads", {.progress_threads = 1}},
      {"threads", {.progress_threads = 17}},
      {"cpuset", {.progress_cores = {CPU_SETSIZE - 1}}},
      {"cpuset", {.progress_cores = {1U << 30}}},
      {"port", {.first_port = 9'000, .last_port = 8'000}},
      {"timeout", {.peer_timeout = {}}},
      {"timeout", {.peer_timeout = std::chrono::milliseconds(99)}},
  };
  ThreadPool pool;
  for (const auto& [word, options] : cases) {
    try {
      Node::join(options, pool);
      ADD_FAILURE() << "joined with a bad " << word;
    } catch (const Exception& error) {
      EXPECT_EQ(error.code(), ErrorCode::invalid_argument) << error.what();
      std::string text = error.what();
      for (char& letter : text) letter = static_cast<char>(std::tolower(letter));
      EXPECT_THAT(text, HasSubstr(word));
    }
  }
}

TEST(FromACallback, OnTheProgressThreadItselfANodeMayPostAndClose) {
  RunsAtOnce queue;
  const Node node = Node::join({}, queue);
  const Completions done;
  node.receive(0, tag, {}, [&](const Completion&) {
    node.receive(0, tag, {}, done);
    node.close();
  });
  node.send(0, tag, {}, {});
  EXPECT_THAT(done.next(), FailedWith(ErrorCode::closed));
}

}  // namespace
}  // namespace landfall::test
