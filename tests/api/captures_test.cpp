// What a handler captures is the program's own, so no progress thread copies or destroys it.

#include <pthread.h>

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr Tag tag = 1;

std::string name_of_this_thread() {
  std::array<char, 16> name{};
  pthread_getname_np(pthread_self(), name.data(), name.size());
  return name.data();
}

class Captures : public testing::Test {
 protected:
  std::shared_ptr<void> witness() {
    return {nullptr,
            [destroyed_on = destroyed_on_](void*) { destroyed_on(name_of_this_thread()); }};
  }

  Inbox<std::string> destroyed_on_;
  Nodes nodes_{1};
};

TEST_F(Captures, OfASubscriptionWhoseMessageOutlivesItEndOnAWorker) {
  const Inbox<Message> messages;
  const Completions ended;
  const OperationId id = nodes_[0].subscribe(
      tag, {}, [messages, kept = witness()](Message message) { messages(std::move(message)); },
      ended);
  nodes_[0].send(0, tag, {}, {});
  {
    const Message message = messages.next();
    nodes_[0].cancel(id);
    ended.next();
  }
  EXPECT_EQ(destroyed_on_.next(), "lf-worker");
}

TEST_F(Captures, OfAReplacedEventHandlerEndOnAWorker) {
  nodes_[0].on_peer_event([kept = witness()](const PeerEvent&) {});
  nodes_[0].on_peer_event(nullptr);
  EXPECT_EQ(destroyed_on_.next(), "lf-worker");
}

TEST(CapturesOfALogSink, AreNotCopiedByTheControlThread) {
  struct Sink {
    explicit Sink(Inbox<std::string> into) : threads(std::move(into)) {}
    Sink(const Sink& other) : threads(other.threads) { threads(name_of_this_thread()); }
    void operator()(LogLevel /*level*/, std::string_view /*line*/) const { threads("logged"); }

    Inbox<std::string> threads;
  };
  const Inbox<std::string> threads;
  Nodes nodes(1, [&](Options& options) {
    options.warn_after = std::chrono::milliseconds(100);
    options.log_sink = Sink(threads);
  });
  nodes[0].receive(0, tag, {}, {});
  for (std::string thread; thread != "logged"; thread = threads.next())
    EXPECT_NE(thread, "lf-control");
}

}  // namespace
}  // namespace landfall::test
