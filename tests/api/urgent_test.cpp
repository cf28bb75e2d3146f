#include <linux/capability.h>
#include <netinet/in.h>
#include <sys/mman.h>

#include <deque>
#include <filesystem>
#include <fstream>
#include <semaphore>
#include <thread>

#include "landfall/ordered_queue.hpp"
#include "tests/api/routes.hpp"
#include "tests/cluster/slow_page.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr ChannelId urgent_id = 5;

/// Keeps a node's engine inside a turn, so that only the urgent lane can deliver anything.
class StoppedEngine {
 public:
  explicit StoppedEngine(const Node& node) {
    const Channel own = node.channel(99);
    own.receive(node.rank(), 0, MutableBuffer(),
                [gates = gates_](const Completion&) {
                  gates->entered.release();
                  gates->left.acquire();
                },
                {.at_once = true});
    own.send(node.rank(), 0, ConstBuffer(), [](const Completion&) {});
    gates_->entered.acquire();
  }
  StoppedEngine(const StoppedEngine&) = delete;
  StoppedEngine& operator=(const StoppedEngine&) = delete;
  ~StoppedEngine() { gates_->left.release(); }

 private:
  struct Gates {
    std::binary_semaphore entered{0};
    std::binary_semaphore left{0};
  };
  std::shared_ptr<Gates> gates_ = std::make_shared<Gates>();
};

/// The DSCP of each of this process's sockets that has the priority of urgent channels.
std::vector<int> marks_of_urgent_sockets() {
  std::vector<int> marks;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const auto option = [socket = std::stoi(entry.path().filename())](int level, int name) {
      int value = 0;
      socklen_t length = sizeof value;
      getsockopt(socket, level, name, &value, &length);
      return value;
    };
    if (option(SOL_SOCKET, SO_PRIORITY) == 6) marks.push_back(option(IPPROTO_IP, IP_TOS) >> 2);
  }
  return marks;
}

std::string name_of_thread(const std::filesystem::path& folder) {
  std::string name;
  std::ifstream(folder / "comm") >> name;
  return name;
}

long readers() {
  return std::ranges::count(std::filesystem::directory_iterator("/proc/self/task"), "lf-urgent",
                            name_of_thread);
}

Channel urgent_channel(const Node& node) {
  Channel channel = node.channel(urgent_id);
  channel.make_urgent();
  return channel;
}

/// Sends until both ends of the pair's two urgent connections are there.
void connect(const Channel& from, const Channel& to) {
  const std::size_t before = marks_of_urgent_sockets().size();
  const auto pass_one = [&] {
    const auto received = receive(to, from.rank(), 0, 0);
    return send(from, to.rank(), 0, {}).wait().ok() && received.holds(0);
  };
  ASSERT_TRUE(
      eventually([&] { return pass_one() && marks_of_urgent_sockets().size() >= before + 4; }));
  ASSERT_TRUE(pass_one());  // The turns that opened them are over.
}

class Urgent : public testing::Test {
 protected:
  explicit Urgent(Configure configure = {}) : nodes_(3, std::move(configure)) {}
  void SetUp() override { connect(sender_, receiver_); }

  Transfer send_one(std::uint64_t seed = 0) {
    return send(sender_, 1, tag, pattern(eager_size, seed));
  }
  Transfer receive_one(const Sources& sources = 0) {
    return receive(receiver_, sources, tag, eager_size);
  }

  Nodes nodes_;
  Channel sender_ = urgent_channel(nodes_[0]);
  Channel receiver_ = urgent_channel(nodes_[1]);
};

TEST_F(Urgent, MessagesPassBothEnginesInOrderAndArriveOnce) {
  std::vector<Transfer> sent;
  {
    const StoppedEngine senders(nodes_[0]);
    const StoppedEngine receivers(nodes_[1]);
    const std::array received{receive_one(), receive_one(Sources::any()), receive_one()};
    for (std::size_t i = 0; i < received.size(); ++i) sent.push_back(send_one(i));
    for (std::size_t i = 0; i < received.size(); ++i) EXPECT_TRUE(received[i].holds(eager_size, i));
  }
  for (const Transfer& each : sent) EXPECT_THAT(each.wait(), Succeeded());
  const auto next = receive_one();
  EXPECT_THAT(send_one(9).wait(), Succeeded());
  EXPECT_TRUE(next.holds(eager_size, 9));
}

TEST_F(Urgent, TheLargestMessagePassesWithItsHeader) {
  const StoppedEngine stopped(nodes_[1]);
  nodes_[1].revoke("another channel's end holds up nothing");
  const auto received = receive(receiver_, 0, tag, max_urgent_bytes);
  send(sender_, 1, tag, pattern(max_urgent_bytes), {.header = 77});
  EXPECT_TRUE(received.holds(max_urgent_bytes));
  EXPECT_EQ(received.wait().header, 77);
}

TEST_F(Urgent, MessagesThatNeedTheReceiversEnginePassTheSendersInOrderAndArriveOnce) {
  const Inbox<std::uint32_t> headers;
  receiver_.subscribe(tag, {}, [headers](const Message& message) { headers(message.header()); });
  inspect(nodes_[1]);
  std::vector<Transfer> sent;
  {
    const StoppedEngine stopped(nodes_[0]);
    const auto at_once = receive(receiver_, 0, tag, eager_size, {.at_once = true});
    for (std::uint32_t n = 0; n < 4; ++n)
      sent.push_back(send(sender_, 1, tag, pattern(eager_size), {.header = n}));
    EXPECT_TRUE(at_once.holds(eager_size));
    for (std::uint32_t n = 1; n < 4; ++n) EXPECT_EQ(headers.next(), n);
  }
  for (const Transfer& each : sent) EXPECT_THAT(each.wait(), Succeeded());
  EXPECT_TRUE(headers.stays_empty());
}

TEST_F(Urgent, ALargerMessageIsRefusedByNameAndShiftsNothing) {
  const auto first = receive(receiver_, 0, tag, 2 * max_urgent_bytes);
  const auto second = receive_one();
  const auto refused = send(sender_, 1, tag, pattern(max_urgent_bytes + 1));
  EXPECT_THAT(send_one().wait(), Succeeded());
  EXPECT_THAT(refused.wait(), UndeliveredWith(ErrorCode::too_large));
  EXPECT_THAT(refused.wait().error.message, HasSubstr("an urgent channel takes at most 32768"));
  EXPECT_THAT(first.wait(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_TRUE(second.holds(eager_size));
  EXPECT_EQ(sender_.send_copy(1, tag, refused.buffer()), ErrorCode::too_large);
}

TEST_F(Urgent, AMessageDoesNotPassAnEarlyOneOfItsTag) {
  const auto early = send_one(1);
  ASSERT_TRUE(eventually([&] { return inspect(nodes_[1]).early_bytes > 0; }));
  std::vector<Transfer> received;
  {
    const StoppedEngine stopped(nodes_[1]);
    received = {receive_one(), receive_one()};
    send_one(2);
    EXPECT_TRUE(received[0].stays_pending());
  }
  EXPECT_TRUE(received[0].holds(eager_size, 1));
  EXPECT_TRUE(received[1].holds(eager_size, 2));
}

TEST_F(Urgent, AMessageDoesNotPassAReceiveThatWasPostedBeforeTheDeclaration) {
  const Channel from = sender_.channel(6);
  const Channel to = receiver_.channel(6);
  const auto first = receive(to, 0, tag, eager_size);
  from.make_urgent();
  to.make_urgent();
  const auto second = receive(to, 0, tag, eager_size);
  for (const Rank rank : {0, 0, 1, 1}) inspect(nodes_[rank]);
  EXPECT_THAT(send(from, 1, tag, pattern(eager_size, 1)).wait(), Succeeded());
  EXPECT_THAT(send(from, 1, tag, pattern(eager_size, 2)).wait(), Succeeded());
  EXPECT_TRUE(first.holds(eager_size, 1));
  EXPECT_TRUE(second.holds(eager_size, 2));
}

TEST_F(Urgent, AMessageDoesNotPassACancelOrARevocation) {
  for (const ErrorCode code : {ErrorCode::cancelled, ErrorCode::revoked}) {
    const auto received = receive(receiver_, 0, static_cast<Tag>(code), eager_size);
    {
      const StoppedEngine stopped(nodes_[1]);
      code == ErrorCode::cancelled ? receiver_.cancel(received.id()) : receiver_.revoke("why");
      send(sender_, 1, static_cast<Tag>(code), pattern(eager_size));
      EXPECT_TRUE(received.stays_pending());
    }
    EXPECT_THAT(received.wait(), FailedWith(code));
  }
}

TEST_F(Urgent, ACancelOfAnEarlierOrdinaryReceiveLetsNothingIntoTheLaterOnes) {
  constexpr int old_count = 50'000;
  constexpr int new_count = 300;
  for (ChannelId id = 10; id < 30; ++id) {
    const Channel sender = nodes_[0].channel(id);
    const Channel receiver = nodes_[1].channel(id);
    sender.make_urgent();
    const auto first = receive(receiver, 0, tag, 0);
    receiver.make_urgent();
    const Completions old_ones;
    for (int n = 0; n < old_count; ++n) receiver.receive(0, tag, {}, old_ones);
    // The channel opens at a tick, which must come while the cancel takes its course.
    std::this_thread::sleep_for(30ms + id * 37ms % 100);
    receiver.cancel(first.id());
    const Completions new_ones;
    for (int n = 0; n < new_count; ++n) receiver.receive(0, tag, {}, new_ones);
    ASSERT_THAT(first.wait(), FailedWith(ErrorCode::cancelled));
    for (int n = 0; n < new_count; ++n) ASSERT_THAT(send(sender, 1, tag, {}).wait(), Succeeded());
    for (int n = 0; n < old_count; ++n)
      ASSERT_THAT(old_ones.next(), FailedWith(ErrorCode::cancelled));
    for (int n = 0; n < new_count; ++n) ASSERT_THAT(new_ones.next(), Succeeded());
  }
}

TEST_F(Urgent, CancellingASendLosesOnceItsCopyHasMatched) {
  auto senders = std::make_unique<StoppedEngine>(nodes_[0]);
  auto receivers = std::make_unique<StoppedEngine>(nodes_[1]);
  const auto received = receive_one();
  const auto taken = send_one();
  const auto unwanted = send(sender_, 1, tag + 1, pattern(eager_size));
  EXPECT_TRUE(received.holds(eager_size));
  sender_.cancel(taken.id());
  sender_.cancel(unwanted.id());
  senders.reset();
  inspect(nodes_[0]);
  receivers.reset();
  EXPECT_THAT(taken.wait(), Succeeded());
  EXPECT_THAT(unwanted.wait(), UndeliveredWith(ErrorCode::cancelled));
}

TEST_F(Urgent, ASendSucceedsAlthoughItsReceiverClosesAheadOfTheOriginal) {
  auto stopped = std::make_unique<StoppedEngine>(nodes_[0]);
  const auto received = receive_one();
  const auto sent = send_one();
  EXPECT_TRUE(received.holds(eager_size));
  const std::jthread closer(
      [this] { EXPECT_TRUE(Error(nodes_[1].close()).code == ErrorCode::ok); });
  EXPECT_TRUE(sent.stays_pending());
  stopped.reset();
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_F(Urgent, AShortOrBadBufferFailsBothEnds) {
  const auto too_short = receive(receiver_, 0, tag, eager_size - 1);
  EXPECT_THAT(send_one().wait(), FailedWith(ErrorCode::too_large));
  EXPECT_THAT(too_short.wait(), FailedWith(ErrorCode::too_large));

  auto* const page = static_cast<std::byte*>(
      mmap(nullptr, eager_size, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const Transfer bad({}, [&](Bytes&, Callback callback) {
    return receiver_.receive(0, tag, std::span(page, eager_size), std::move(callback));
  });
  EXPECT_THAT(send_one().wait(), FailedWith(ErrorCode::invalid_argument));
  EXPECT_THAT(bad.wait(), FailedWith(ErrorCode::invalid_argument));
  munmap(page, eager_size);
}

TEST_F(Urgent, ASlowPageInASendThatTheEnginePostsHoldsUpNoOtherTag) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused";
  auto* const start = static_cast<std::byte*>(
      mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const std::span record(start, eager_size);
  std::ranges::copy(pattern(eager_size), start);
  const SlowPage page(start);
  const auto received = receive_one();
  const Transfer sent({}, [&](Bytes&, Callback callback) {
    auto post = [this, record, callback = std::move(callback)](const Completion&) mutable {
      sender_.send(1, tag, record, std::move(callback));
    };
    return sender_.receive(1, tag, MutableBuffer(), std::move(post), {.at_once = true});
  });
  send(receiver_, 0, tag, {});
  page.await_touch();

  const auto other = receive(nodes_[0], 1, tag, 0);
  EXPECT_THAT(send(nodes_[1], 0, tag, {}).wait(), Succeeded());
  page.page_in();
  EXPECT_TRUE(received.holds(eager_size));
  EXPECT_THAT(sent.wait(), Succeeded());
  munmap(start, page_bytes);
}

TEST_F(Urgent, ThreadsThatPostOnOneTagKeepTheirOrderBesideAnotherSender) {
  constexpr std::uint32_t count = 1500;
  const Channel other = urgent_channel(nodes_[2]);
  connect(other, receiver_);
  const std::array<const Channel*, 3> senders{&sender_, &sender_, &other};
  std::vector<std::jthread> threads;
  threads.reserve(senders.size());
  for (std::uint32_t thread = 0; thread < senders.size(); ++thread) {
    threads.emplace_back([&, thread] {
      for (std::uint32_t n = 0; n < count; ++n) {
        const auto sent = send(*senders[thread], 1, tag, pattern(n, n), {.header = thread});
        EXPECT_TRUE(n % 3 != 0 || sent.wait().ok());
      }
    });
  }
  std::array<std::uint32_t, 3> next{};
  std::deque<Transfer> received;
  for (std::uint32_t n = 0; n < 3 * count || !received.empty();) {
    for (; n < 3 * count && received.size() < 4; ++n)
      received.push_back(receive(receiver_, Sources::any(), tag, count));
    const std::uint32_t expected = next.at(received.front().wait().header)++;
    EXPECT_TRUE(received.front().holds(expected, expected));
    received.pop_front();
  }
}

TEST_F(Urgent, MessagesPassAgainSoonAfterTheirConnectionHasBroken) {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(entry.path().filename());
    int priority = 0;
    socklen_t length = sizeof priority;
    getsockopt(socket, SOL_SOCKET, SO_PRIORITY, &priority, &length);
    if (priority != 0) shutdown(socket, SHUT_RDWR);
  }
  std::uint64_t seed = 0;
  EXPECT_TRUE(eventually([&] {
    auto stopped = std::make_unique<StoppedEngine>(nodes_[1]);
    const auto received = receive_one();
    const auto sent = send_one(++seed);
    const bool has_passed = !received.stays_pending(50ms);
    stopped.reset();
    EXPECT_TRUE(received.holds(eager_size, seed));
    EXPECT_THAT(sent.wait(), Succeeded());
    return has_passed;
  }));
}

class UrgentWithNoBudget : public Urgent {
 protected:
  UrgentWithNoBudget() : Urgent(early_budget(0)) {}
};

TEST_F(UrgentWithNoBudget, ARefusedSendersMessagesPassAndAreConfirmed) {
  const auto refused = send(nodes_[0], 1, tag, pattern(eager_size));
  ASSERT_TRUE(eventually([&] { return inspect(nodes_[1]).peers[0].counters.refusals > 0; }));
  for (std::uint64_t n = 0; n < 100; ++n) {
    const auto received = receive_one();
    EXPECT_THAT(send_one(n).wait(), Succeeded());
    EXPECT_TRUE(received.holds(eager_size, n));
  }
  EXPECT_TRUE(receive(nodes_[1], 0, tag, eager_size).holds(eager_size));
}

TEST(UrgentChannels, WorkWhereOnlyOneEndHasDeclaredThem) {
  Nodes nodes(2);
  const std::array ends{urgent_channel(nodes[0]), nodes[1].channel(urgent_id)};
  for (std::uint64_t n = 0; n < 40; ++n) {
    const Rank from = n % 2;
    const auto received = receive(ends[1 - from], from, tag, eager_size);
    EXPECT_THAT(send(ends[from], 1 - from, tag, pattern(eager_size, n)).wait(), Succeeded());
    EXPECT_TRUE(received.holds(eager_size, n));
  }
}

TEST(UrgentChannels, TakeThreadsAndSocketsOnlyOnceUsedAndGiveThemBack) {
  Nodes nodes(2, [](Options& options) { options.urgent_dscp = 46; });
  EXPECT_EQ(readers(), 0);
  const Channel from = urgent_channel(nodes[0]);
  const Channel to = urgent_channel(nodes[1]);
  EXPECT_TRUE(eventually([] { return readers() == 4; }));
  EXPECT_THAT(marks_of_urgent_sockets(), testing::IsEmpty());
  connect(from, to);
  EXPECT_THAT(marks_of_urgent_sockets(), testing::ElementsAre(46, 46, 46, 46));
  for (const Rank rank : {0, 1}) EXPECT_EQ(Error(nodes[rank].close()).code, ErrorCode::ok);
  EXPECT_TRUE(eventually([] { return readers() == 0; }));
  EXPECT_THAT(marks_of_urgent_sockets(), testing::IsEmpty());
}

TEST(UrgentChannels, AreReadyBeforeTheirFirstMessageOnceThePairHasTalked) {
  Nodes nodes(2);
  const Channel from = urgent_channel(nodes[0]);
  const auto pass_one = [&] {
    const auto received = receive(nodes[1], 0, tag, 0);
    return send(nodes[0], 1, tag, {}).wait().ok() && received.holds(0);
  };
  ASSERT_TRUE(pass_one());
  EXPECT_TRUE(receive(nodes[1], 0, tag + 1, 0).stays_pending());  // It has been turned down.
  const Channel to = urgent_channel(nodes[1]);
  ASSERT_TRUE(eventually([] { return marks_of_urgent_sockets().size() == 4; }));
  ASSERT_TRUE(pass_one());
  const StoppedEngine stopped(nodes[1]);
  const auto received = receive(to, 0, tag, eager_size);
  send(from, 1, tag, pattern(eager_size));
  EXPECT_TRUE(received.holds(eager_size));
}

TEST(UrgentChannels, HaveReadersOfOrdinaryPriorityAlthoughABackgroundWorkerDeclaresThem) {
  Nodes nodes(1);
  std::jthread([&] {
    // A privileged thread could raise itself again.
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3, .pid = 0};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> none{};
    EXPECT_EQ(syscall(SYS_capset, &header, none.data()), 0);
    lower_this_thread();
    urgent_channel(nodes[0]);
  }).join();
  ASSERT_TRUE(eventually([] { return readers() == 2; }));
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    if (name_of_thread(thread) != "lf-urgent") continue;
    EXPECT_EQ(sched_getscheduler(std::stoi(thread.path().filename())), sched_getscheduler(0));
  }
}

TEST(UrgentChannels, RunNoCallbackOnAReaderWhateverTheQueue) {
  RunsAtOnce queue;
  Nodes nodes(2, {}, 1, {{1, &queue}});
  const Channel from = urgent_channel(nodes[0]);
  const Channel to = urgent_channel(nodes[1]);
  connect(from, to);
  auto stopped = std::make_unique<StoppedEngine>(nodes[1]);
  const auto received = receive(to, 0, tag, eager_size);
  const auto sent = send(from, 1, tag, pattern(eager_size));
  EXPECT_TRUE(received.stays_pending());
  stopped.reset();
  EXPECT_TRUE(received.holds(eager_size));
  EXPECT_THAT(sent.wait(), Succeeded());
}

/// Runs jobs inside `push`, and first holds the reader that pushes.
struct HoldsAReader final : ReadyQueue {
  void push(Batch batch) noexcept override {
    if (name_of_thread("/proc/thread-self") == "lf-urgent") {
      has_entered = true;
      eventually([this] { return may_leave.load(); });
    }
    batch.run_all();
  }

  std::atomic<bool> has_entered{false};
  std::atomic<bool> may_leave{false};
};

TEST(UrgentChannels, LoseNoCallbackWhereAReaderRunsWhatTheEngineHasPushed) {
  HoldsAReader inner;
  OrderedQueue queue(inner);
  Nodes nodes(2, {}, 1, {{1, &queue}});
  const Channel from = urgent_channel(nodes[0]);
  const Channel to = urgent_channel(nodes[1]);
  // The first message is not urgent, so that no reader pushes before it is meant to.
  const auto first = receive(nodes[1], 0, tag, 0);
  EXPECT_THAT(send(nodes[0], 1, tag, {}).wait(), Succeeded());
  ASSERT_TRUE(eventually([] { return marks_of_urgent_sockets().size() == 4; }));
  auto stopped = std::make_unique<StoppedEngine>(nodes[0]);
  const auto received = receive(to, 0, tag, eager_size);
  const auto sent = send(from, 1, tag, pattern(eager_size));
  EXPECT_TRUE(eventually([&] { return inner.has_entered.load(); }));
  stopped.reset();
  EXPECT_THAT(sent.wait(), Succeeded());
  inner.may_leave = true;
  EXPECT_TRUE(received.holds(eager_size));
}

}  // namespace
}  // namespace landfall::test
