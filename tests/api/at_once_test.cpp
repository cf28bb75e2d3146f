// Callbacks and handlers that run on the network thread, and wait for no worker.

#include "landfall/job_stack.hpp"
#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

constexpr PostOptions at_once{.at_once = true};

/// Keeps its jobs until the test runs them.
class NoWorkers final : public ReadyQueue {
 public:
  ~NoWorkers() override { run_all(); }

  void push(Batch batch) noexcept override {
    pushed += batch.size();
    jobs_.push(std::move(batch));
  }
  void run_all() { jobs_.take().run_all(); }

  std::atomic<std::size_t> pushed{0};

 private:
  JobStack jobs_;
};

class AtOnce : public testing::TestWithParam<std::size_t> {
 protected:
  const Bytes block_ = pattern(GetParam());
  Bytes buffer_ = Bytes(GetParam());
  Completions done_;
  NoWorkers queue_;
  Node node_ = Node::join({}, queue_);
};
INSTANTIATE_TEST_SUITE_P(, AtOnce, testing::Values(eager_size, pulled_size));

TEST_P(AtOnce, SendsAndReceivesNeedNoWorker) {
  node_.receive(0, tag, buffer_, done_, at_once);
  node_.send(0, tag, block_, done_, at_once);
  for (int i = 0; i < 2; ++i) EXPECT_THAT(done_.next(), Succeeded());
  EXPECT_TRUE(buffer_ == block_);
  EXPECT_EQ(queue_.pushed, 0U);
}

TEST_P(AtOnce, HandlersNeedNoWorkerButForTheirEnd) {
  const Inbox<Message> messages;
  const Completions ended;
  const auto accept = [&](Offer offer) { offer.accept(buffer_, done_, at_once); };
  const OperationId id = node_.on_offer({tag, tag}, accept, ended, {.at_once = true});
  node_.subscribe(tag + 1, {}, messages, {}, {.at_once = true});
  for (const Tag on : {tag, tag + 1}) node_.send(0, on, block_, done_, at_once);
  for (int i = 0; i < 3; ++i) EXPECT_THAT(done_.next(), Succeeded());
  EXPECT_TRUE(buffer_ == block_);
  EXPECT_TRUE(is_pattern(messages.next().bytes()));
  EXPECT_EQ(queue_.pushed, 0U);

  node_.cancel(id);
  EXPECT_TRUE(eventually([&] { return queue_.pushed == 1; }));
  queue_.run_all();
  EXPECT_THAT(ended.next(), FailedWith(ErrorCode::cancelled));
}

TEST_P(AtOnce, AFailureEntersTheQueueBeforeALaterSuccessRuns) {
  const Inbox<std::size_t> queued_before;
  node_.receive(0, tag, {}, done_, at_once);
  node_.receive(
      0, tag, buffer_, [&](const Completion&) { queued_before(queue_.pushed.load()); }, at_once);
  node_.send(0, tag, block_, done_, at_once);
  node_.send(0, tag, block_, {}, at_once);
  EXPECT_GE(queued_before.next(), 1U);
  EXPECT_TRUE(eventually([&] { return queue_.pushed == 2; }));
  EXPECT_TRUE(done_.stays_empty());
  queue_.run_all();
  for (int i = 0; i < 2; ++i) EXPECT_THAT(done_.next(), FailedWith(ErrorCode::too_large));
}

TEST_P(AtOnce, NeverRunsInsideItsPost) {
  node_.send(1, tag, block_, done_, at_once);
  EXPECT_FALSE(node_.close());
  node_.send(0, tag, block_, done_, at_once);
  EXPECT_EQ(done_.size(), 0U);
  queue_.run_all();
  EXPECT_THAT(done_.next(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(done_.next(), FailedWith(ErrorCode::closed));
}

TEST(AtOnceBetweenRanks, ACallbackMayPostTheNext) {
  constexpr int hops = 2000;
  const Inbox<bool> finished;
  std::array<int, 2> arrived{};
  std::function<void(Rank)> listen;
  Nodes nodes(2);
  listen = [&](Rank rank) {
    const auto answer = [&, rank](const Completion& done) {
      if (!done.ok()) return;
      if (arrived[rank] == hops) return finished(true);
      const int next = arrived[rank] + 1;
      listen(rank);
      EXPECT_EQ(
          nodes[rank].send_copy(1 - rank, tag, {&next, sizeof next}, [](const Completion&) {}),
          ErrorCode::ok);
    };
    nodes[rank].receive(1 - rank, tag, {&arrived[rank], sizeof(int)}, answer, at_once);
  };
  for (const Rank rank : {0, 1}) listen(rank);
  EXPECT_THAT(send(nodes[0], 1, tag, Bytes(sizeof(int))).wait(), Succeeded());
  finished.next();
}

TEST(AtOnceChain, OnAClosedNodeRunsToItsEndOnASmallStack) {
  Nodes nodes(1);
  nodes[0].close();
  constexpr int length = 200'000;
  int failed = 0;
  std::function<void()> post_next = [&] {
    nodes[0].send(0, 1, {}, landfall::AtOnce([&](const Completion& done) {
                    if (done.error.code == ErrorCode::closed && ++failed < length) post_next();
                  }));
  };
  post_next();
  EXPECT_EQ(failed, length);
}

}  // namespace
}  // namespace landfall::test
