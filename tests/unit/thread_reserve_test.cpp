#include "net/thread_reserve.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <latch>

#include "tests/support/inbox.hpp"

namespace landfall::net {
namespace {

class ThreadReserveTest : public testing::Test {
 protected:
  ~ThreadReserveTest() override { end_works_.count_down(); }

  void run_held_up(int number) {
    reserve_.run([this, number] {
      begun_(number);
      end_works_.wait();
    });
  }

  std::function<void()> before_start_ = [] {};
  test::Inbox<int> begun_;
  std::latch end_works_{1};
  std::latch address_space_{1};
  ThreadReserve reserve_{1, [this](Function<void()> body) {
                           before_start_();
                           return os::Thread(std::move(body));
                         }};
};

TEST_F(ThreadReserveTest, NeedsNoNewThreadForTheFirstReplacementAndNeverWaitsForOne) {
  const test::Inbox<bool> starts;
  before_start_ = [this, starts] {
    starts(true);
    address_space_.wait();
  };
  for (int work = 0; work < 2; ++work) {
    run_held_up(work);
    EXPECT_EQ(begun_.next(), work);
  }
  EXPECT_TRUE(starts.stays_empty());
  run_held_up(2);
  starts.next();
  run_held_up(3);
  address_space_.count_down();
  EXPECT_EQ(begun_.next() + begun_.next(), 2 + 3);
}

TEST_F(ThreadReserveTest, TriesAgainWhenTheSystemHasNoThreadToGive) {
  before_start_ = [failures = 0]() mutable {
    if (++failures <= 2) throw std::runtime_error("no thread");
  };
  int sum = 0;
  for (int work = 1; work <= 4; ++work) run_held_up(work);
  for (int work = 1; work <= 4; ++work) sum += begun_.next();
  EXPECT_EQ(sum, 10);
}

TEST(ThreadReserve, EndsTheThreadsThatItHasIfItCannotGetAll) {
  int started = 0;
  std::atomic<int> ended = 0;
  const auto start = [&](Function<void()> body) {
    if (++started == 3) throw std::runtime_error("no thread");
    return os::Thread([&ended, body = std::move(body)]() mutable {
      body();
      ++ended;
    });
  };
  EXPECT_THROW(ThreadReserve(3, start), std::runtime_error);
  EXPECT_EQ(ended, 2);
}

}  // namespace
}  // namespace landfall::net
