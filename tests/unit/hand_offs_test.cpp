#include "net/hand_offs.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "landfall/job_stack.hpp"
#include "os/elapsed_clock.hpp"

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

class HandOff : public testing::Test, public ReadyQueue {
 protected:
  ~HandOff() override { jobs_.take().run_all(); }

  void push(Batch batch) noexcept override {
    jobs_.push(std::move(batch));
    if (on_push_) on_push_();
  }

  [[nodiscard]] bool push_takes_no_lock() const noexcept override { return !takes_a_lock_; }

  bool offer() { return hand_offs_->offer(*this, os::ElapsedClock::now(), protocol::never); }

  /// The push returns once a worker is inside its turn, so that no offer can lapse first.
  void have_a_worker_come() {
    on_push_ = [this] {
      const int before = turns_;
      worker_ = std::jthread([this] { jobs_.take().run_all(); });
      turns_.wait(before);
    };
  }

  bool takes_a_lock_ = false;
  JobStack jobs_;
  std::function<void()> on_push_;
  Poller events_;
  std::atomic<int> turns_{0};
  std::function<HandOffs::Result()> turn_ = [] { return HandOffs::Result::done; };
  std::shared_ptr<HandOffs> hand_offs_ = std::make_shared<HandOffs>(events_, [this] {
    ++turns_;
    turns_.notify_all();
    return turn_();
  });
  std::jthread worker_;
};

TEST_F(HandOff, LapsesWhileEveryWorkerIsBusyAndIsNotQueuedTwice) {
  EXPECT_FALSE(offer());
  EXPECT_FALSE(hand_offs_->are_wanted(os::ElapsedClock::now()));
  jobs_.take().run_all();
  EXPECT_EQ(turns_, 0);
}

TEST_F(HandOff, LeavesTheEngineToTheWorkerHoweverLongItsTurn) {
  bool has_ended = false;
  turn_ = [&] {
    events_.wake();
    std::this_thread::sleep_for(20ms);
    has_ended = true;
    return HandOffs::Result::done;
  };
  have_a_worker_come();
  EXPECT_TRUE(offer());
  EXPECT_TRUE(has_ended);
}

TEST_F(HandOff, LetsTheControlThreadSleepUntilTheNextEvent) {
  std::atomic<bool> has_event = false;
  have_a_worker_come();
  const std::jthread peer([&] {
    std::this_thread::sleep_for(20ms);
    has_event = true;
    events_.wake();
  });
  EXPECT_TRUE(offer());
  EXPECT_TRUE(has_event);
}

TEST_F(HandOff, ComesBackFromTheStandInOfAWorkerThatIsHeld) {
  std::atomic<bool> is_held = true;
  turn_ = [&] {
    is_held.wait(true);
    return HandOffs::Result::displaced;
  };
  have_a_worker_come();
  const std::jthread stand_in([&] {
    turns_.wait(0);
    events_.wake();
    EXPECT_TRUE(hand_offs_->give_back());
  });
  EXPECT_TRUE(offer());
  is_held = false;
  is_held.notify_one();
  worker_.join();
  EXPECT_FALSE(hand_offs_->give_back());
}

TEST_F(HandOff, APostCallsAWorkerOnlyWhileTheControlThreadRests) {
  hand_offs_->call_a_worker(*this);
  EXPECT_TRUE(jobs_.empty());
  {
    const std::jthread poster([&] {
      while (turns_ < 3) {
        hand_offs_->call_a_worker(*this);
        jobs_.take().run_all();
        std::this_thread::yield();
      }
      events_.wake();
    });
    EXPECT_TRUE(hand_offs_->rest());
    EXPECT_EQ(turns_, 3);
  }
  hand_offs_->call_a_worker(*this);
  EXPECT_TRUE(jobs_.empty());
}

TEST_F(HandOff, APostNeverPushesToAQueueThatMayTakeItsCallersLock) {
  takes_a_lock_ = true;
  const std::jthread poster([&] {
    for (int post = 0; post < 50; ++post) {
      std::this_thread::sleep_for(1ms);
      hand_offs_->call_a_worker(*this);
    }
    events_.wake();
  });
  EXPECT_TRUE(hand_offs_->rest());
  EXPECT_TRUE(jobs_.empty());
}

TEST_F(HandOff, NeverGivesTheEngineToTwoNorLosesAnEvent) {
  constexpr int rounds = 500;
  std::atomic<int> holders = 0;
  std::atomic<int> rests = 0;
  turn_ = [&] {
    EXPECT_EQ(++holders, 1);
    std::this_thread::yield();
    --holders;
    return HandOffs::Result::done;
  };
  const std::jthread poster([&] {
    for (int round = 0; round < rounds; ++round) {
      events_.wake();
      hand_offs_->call_a_worker(*this);
      jobs_.take().run_all();
      rests.wait(round);
    }
  });
  while (rests < rounds) {
    EXPECT_TRUE(hand_offs_->rest());
    events_.wait(false);
    turn_();
    ++rests;
    rests.notify_one();
  }
}

TEST_F(HandOff, ThatOutlivesItsNodeDoesNothing) {
  EXPECT_FALSE(offer());
  std::exchange(hand_offs_, nullptr)->end();
  jobs_.take().run_all();
  EXPECT_EQ(turns_, 0);
}

}  // namespace
}  // namespace landfall::net
