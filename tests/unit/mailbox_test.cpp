#include "net/mailbox.hpp"

#include <gtest/gtest.h>

namespace landfall::net {
namespace {

using namespace std::chrono_literals;

class AMailbox : public testing::Test {
 protected:
  AMailbox() { run(); }

  void run(std::size_t most = SIZE_MAX) {
    for (std::size_t n = std::min(mailbox_.collect(), most); n > 0; --n) mailbox_.take_next().run();
    mailbox_.finish_run();
  }

  Poller poller_;
  Mailbox mailbox_{poller_};
};

TEST_F(AMailbox, HoldsBackOnlyThePeerOfASendUntilThatHasRun) {
  mailbox_.post(Job::from({}));
  mailbox_.post(Job::from({}));
  mailbox_.note_send_to(1);
  EXPECT_TRUE(mailbox_.has_nothing_before_a_send_to(2));
  run(1);
  EXPECT_FALSE(mailbox_.has_nothing_before_a_send_to(1));
  run();
  EXPECT_TRUE(mailbox_.has_nothing_before_a_send_to(1));
}

TEST_F(AMailbox, HoldsBackEveryPeerBehindACommandThatCameDuringARun) {
  mailbox_.collect();
  mailbox_.post(Job::from({}));
  mailbox_.note_command();
  mailbox_.finish_run();
  EXPECT_FALSE(mailbox_.has_nothing_before_a_send_to(2));
  run();
  EXPECT_TRUE(mailbox_.has_nothing_before_a_send_to(2));
}

TEST(AMailboxWithSlices, HoldsBackASendBehindOneThatReachedItsBoxAfterAMerge) {
  const protocol::Shards merged(2, 4);
  SliceBoxes boxes(merged);
  Poller poller;
  Mailbox mailbox(poller, &boxes);
  const auto run = [&] {
    for (std::size_t n = mailbox.collect(); n > 0; --n) mailbox.take_next().run();
    mailbox.finish_run();
  };
  run();
  ASSERT_TRUE(mailbox.has_nothing_before_a_send_to(1));

  boxes.push(Job::from({}), merged.slice_of(1));
  EXPECT_EQ(mailbox.note_post_in(merged.slice_of(1)), protocol::whole_node);
  EXPECT_FALSE(mailbox.has_nothing_before_a_send_to(1));
  run();
  run();
  EXPECT_TRUE(mailbox.has_nothing_before_a_send_to(1));
}

TEST_F(AMailbox, EndsOnePauseForAnyNumberOfUrgentPosts) {
  mailbox_.end_pause();
  mailbox_.end_pause();
  mailbox_.pause(1h);
  const auto start = std::chrono::steady_clock::now();
  mailbox_.pause(5ms);
  EXPECT_GE(std::chrono::steady_clock::now() - start, 5ms);
}

}  // namespace
}  // namespace landfall::net
