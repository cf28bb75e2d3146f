#include "net/copiers.hpp"

#include <gtest/gtest.h>

#include <latch>
#include <semaphore>

#include "net/progress_thread.hpp"

namespace landfall::net {
namespace {

using protocol::Operation;
using namespace std::chrono_literals;

TEST(Copiers, ReleaseAWithdrawnCopyWhileEveryThreadIsHeldUp) {
  std::array<Operation, 4> sends;
  std::array<std::atomic<int>, 4> releases{};
  std::byte payload{7};
  for (std::size_t i = 0; i < sends.size(); ++i) {
    sends[i].order = i;
    sends[i].size = 1;
    sends[i].pieces = {{&payload, 1}};
    sends[i].storage = std::make_unique<std::byte[]>(1);
  }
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
  for (Operation& send : sends) copiers.submit(send);
  EXPECT_TRUE(held.try_acquire_for(60s) && held.try_acquire_for(60s));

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
