#include "net/copiers.hpp"

#include <gtest/gtest.h>

#include <latch>
#include <semaphore>
#include <thread>

#include "net/progress_thread.hpp"

namespace landfall::net {
namespace {

using protocol::Operation;
using namespace std::chrono_literals;

void prepare(std::span<Operation> sends, std::byte& payload) {
  for (std::size_t i = 0; i < sends.size(); ++i) {
    sends[i].order = i;
    sends[i].size = 1;
    sends[i].pieces = {{&payload, 1}};
    sends[i].storage = std::make_unique<std::byte[]>(1);
  }
}

TEST(Copiers, NeedFewThreadsToReachACopyBeforeOrAfterARunOfSlowOnes) {
  std::vector<Operation> sends(200);
  std::byte payload{7};
  prepare(sends, payload);
  std::latch submitted(1);
  std::latch let_go(1);
  std::counting_semaphore<> quick(0);
  const auto release = [&](Operation& send) {
    if (&send != &sends.front() && &send != &sends.back()) return let_go.wait();
    quick.release();
  };
  // The reserve's own threads start no others until every copy waits.
  ThreadReserve threads(0, [&, first = std::this_thread::get_id()](Function<void()> body) {
    if (std::this_thread::get_id() != first) submitted.wait();
    return start_spare_thread(std::move(body));
  });
  Copiers copiers(threads, {}, release, 4);
  for (Operation& send : sends) copiers.submit(send);
  submitted.count_down();
  EXPECT_TRUE(quick.try_acquire_for(20s) && quick.try_acquire_for(20s));
  let_go.count_down();
}

TEST(Copiers, ReleaseAWithdrawnCopyWhileEveryThreadIsHeldUp) {
  std::array<Operation, 4> sends;
  std::array<std::atomic<int>, 4> releases{};
  std::byte payload{7};
  prepare(sends, payload);
  std::counting_semaphore<> held(0);
  std::latch let_go(1);
  const auto release = [&](Operation& send) {
    ++releases[send.order];
    if (send.order >= 2) return;
    held.release();
    let_go.wait();
  };
  ThreadReserve threads(0, start_spare_thread);
  Copiers copiers(threads, {}, release, 2);
  for (Operation& send : sends) {
    copiers.submit(send);
    EXPECT_TRUE(send.order >= 2 || held.try_acquire_for(60s));
  }

  copiers.withdraw(sends[0]);
  copiers.withdraw(sends[2]);
  EXPECT_EQ(releases[2], 1);
  EXPECT_EQ(releases[3], 0);
  let_go.count_down();
  copiers.stop();
  for (const Operation& send : sends) {
    EXPECT_EQ(releases[send.order], 1);
    EXPECT_EQ(send.storage[0], send.order == 2 ? std::byte{} : payload);
  }
}

}  // namespace
}  // namespace landfall::net
