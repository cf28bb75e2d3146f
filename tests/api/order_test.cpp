#include <algorithm>
#include <numeric>
#include <random>
#include <thread>

#include "tests/api/routes.hpp"

namespace landfall::test {
namespace {

/// The numbers of operations, in the order in which their callbacks ran.
using Sequence = Inbox<std::size_t>;

Callback noting(const Sequence& sequence, std::size_t number) {
  return [sequence, number](const Completion& done) {
    EXPECT_THAT(done, Succeeded());
    sequence(number);
  };
}

struct Blocks {
  std::vector<Bytes> sent;
  std::vector<Bytes> received;
};

// The blocks come first so that they outlive the nodes, even when a test gives up.
class Order : protected Blocks, public OnEveryRoute {
 protected:
  void make_blocks(const std::vector<std::size_t>& sizes) {
    for (const std::size_t size : sizes) {
      sent.push_back(pattern(size, sent.size()));
      received.emplace_back(size);
    }
  }

  /// Each is more urgent than the last, so only the promise of order holds it back.
  void post_sends() {
    for (std::size_t i = 0; i < sent.size(); ++i) {
      sender_.send(to_, tag, sent[i], noting(sends_, i), {.priority = static_cast<int>(i)});
    }
  }
  void post_receives() {
    for (std::size_t i = 0; i < sent.size(); ++i) {
      const Sources sources = i % 3 == 1 ? Sources::any() : from_;
      receiver_.receive(sources, tag, received[i], noting(receives_, i),
                        {.priority = static_cast<int>(i)});
    }
  }

  void expect_order() {
    for (std::size_t i = 0; i < sent.size(); ++i) {
      ASSERT_EQ(receives_.next(), i);
      ASSERT_EQ(sends_.next(), i);
      ASSERT_TRUE(is_pattern(received[i], i)) << i;
    }
  }

  [[nodiscard]] std::vector<std::size_t> mixed_sizes() const {
    std::mt19937 random(1);
    const std::array<std::size_t, 8> choices{
        size_, 0, 1, 4 * kib, 32 * kib, 32 * kib + 1, 256 * kib, 256 * kib + 1};
    std::vector<std::size_t> sizes(150);
    for (auto& size : sizes) size = choices.at(random() % choices.size());
    return sizes;
  }

  Sequence sends_;
  Sequence receives_;
};
INSTANTIATE_TEST_SUITE_P(, Order, every_route(), name_of_route);

TEST_P(Order, ASmallUrgentMessageCompletesAfterAHugeOne) {
  make_blocks({32 * mib, size_, 0});
  post_receives();
  post_sends();
  expect_order();
}

TEST_P(Order, HoldsAcrossSizesWhenReceivesComeFirst) {
  make_blocks(mixed_sizes());
  post_receives();
  post_sends();
  expect_order();
}

TEST_P(Order, HoldsAcrossSizesWhenSendsComeFirst) {
  make_blocks(mixed_sizes());
  post_sends();
  let_it_arrive();
  post_receives();
  expect_order();
}

TEST_P(Order, HoldsAcrossSizesWhenSendsAndReceivesRace) {
  make_blocks(mixed_sizes());
  const std::jthread sending([this] { post_sends(); });
  post_receives();
  expect_order();
}

TEST_P(Order, AnUnmatchedTagHoldsUpNoOther) {
  std::vector<Transfer> sends;
  for (Tag i = 0; i < 40; ++i) sends.push_back(send_one(i, i));
  for (Tag i = 40; i-- > 0;) {
    ASSERT_TRUE(receive_one(i).holds(size_, i));
    ASSERT_THAT(sends[i].wait(), Succeeded());
  }
}

TEST_P(Order, HoldsForEachOfManyInterleavedTags) {
  constexpr std::size_t tags = 5;
  std::vector<Transfer> sends;
  std::vector<Tag> wanted;
  for (std::size_t i = 0; i < 12 * tags; ++i) {
    sends.push_back(send_one(i, i % tags));
    wanted.push_back(i % tags);
  }
  std::ranges::shuffle(wanted, std::mt19937(2));
  std::array<std::size_t, tags> taken{};
  for (const Tag each : wanted) {
    ASSERT_TRUE(receive_one(each).holds(size_, taken.at(each)++ * tags + each));
  }
  for (const auto& each : sends) EXPECT_THAT(each.wait(), Succeeded());
}

TEST(Threads, ManyPostAtOnceAndEachKeepsItsOrder) {
  Nodes nodes(2, early_budget(64 * kib), 3);
  const auto size_of = [](std::size_t i) { return i % 16 == 0 ? 40 * kib : i; };
  std::vector<std::jthread> threads;
  for (Tag own = 0; own < 8; ++own) {
    threads.emplace_back([&, own] {
      std::vector<Transfer> sends;
      for (std::size_t i = 0; i < 400; ++i) {
        sends.push_back(send(nodes[own % 2], 1 - own % 2, own, pattern(size_of(i), i)));
      }
      for (const auto& sent : sends) ASSERT_THAT(sent.wait(), Succeeded());
    });
    threads.emplace_back([&, own] {
      for (std::size_t i = 0; i < 400; ++i) {
        ASSERT_TRUE(receive(nodes[1 - own % 2], own % 2, own, size_of(i)).holds(size_of(i), i));
      }
    });
  }
}

TEST(Threads, CallbacksRunOnWorkersAndMayPost) {
  const Inbox<int> finished;
  std::function<void(int)> volley;
  Nodes nodes(2);
  volley = [&](int left) {
    nodes[left % 2].send(1 - left % 2, tag, {}, {});
    nodes[1 - left % 2].receive(left % 2, tag, {}, [&, left](const Completion& done) {
      std::array<char, 16> thread_name{};
      pthread_getname_np(pthread_self(), thread_name.data(), thread_name.size());
      EXPECT_STREQ(thread_name.data(), "lf-worker");
      left == 0 || !done.ok() ? finished(left) : volley(left - 1);
    });
  };
  volley(2'000);
  EXPECT_EQ(finished.next(), 0);
}

TEST(Threads, AnOrderedQueueKeepsOrderOnManyWorkers) {
  ThreadPool pool(4, WorkerClass::normal);
  OrderedQueue ordered(pool);
  const Node node = Node::join({}, ordered);
  const Sequence receives;
  for (std::size_t i = 0; i < 5'000; ++i) {
    node.receive(0, tag, {}, noting(receives, i));
    node.send(0, tag, {}, {});
  }
  for (std::size_t i = 0; i < 5'000; ++i) ASSERT_EQ(receives.next(), i);
}

TEST(OrderOnAClosedNode, HoldsForEachOfSeveralPostingThreads) {
  constexpr std::uint32_t posts = 20'000;
  Nodes nodes(1);
  nodes[0].close();
  std::array<std::uint32_t, 4> completed{};
  std::uint32_t overtakings = 0;
  {
    std::vector<std::jthread> threads;
    for (Tag own = 0; own < completed.size(); ++own) {
      threads.emplace_back([&, own] {
        for (std::uint32_t n = 0; n < posts; ++n) {
          nodes[0].send(0, own, {}, [&, own, n](const Completion&) {
            if (completed[own]++ != n) ++overtakings;
          });
        }
      });
    }
  }
  drain(nodes[0]);
  EXPECT_THAT(completed, testing::Each(posts));
  EXPECT_EQ(overtakings, 0U);
}

}  // namespace
}  // namespace landfall::test
