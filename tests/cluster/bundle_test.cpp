// Small messages that the movers carry together still succeed, wait and fail one by one.

#include <future>

#include "node/core.hpp"
#include "tests/cluster/slow_page.hpp"
#include "tests/support/nodes.hpp"

namespace landfall::test {
namespace {

constexpr std::size_t message_bytes = 4 * kib;
constexpr Tag run_length = 40;
constexpr Tag special = 17;
constexpr Rank sender = 0;
constexpr Rank receiver = 1;

struct Inside : Channel {
  static detail::Core& core_of(const Channel& channel) { return *(channel.*&Inside::core_); }
};

/// Whatever `work` posts reaches the engine together.
void in_a_turn(const Node& node, const std::function<void(protocol::Engine&)>& work) {
  std::packaged_task<void(protocol::Engine&)> task(work);
  const auto done = task.get_future();
  Inside::core_of(node).command(std::move(task));
  done.wait();
}

class Bundles : public testing::Test {
 protected:
  /// No load is needed then, which a crowded machine could not make.
  Bundles() {
    for (const Rank rank : {sender, receiver}) {
      in_a_turn(nodes_[rank], [](protocol::Engine& engine) {
        engine.set_bundle_rules(protocol::BundleRules::whenever_possible());
      });
    }
    std::ranges::copy(pattern(message_bytes, special), bytes_.begin());
    const Transfer first = receive_on(run_length);
    EXPECT_THAT(send_on(run_length).wait(), Succeeded());
  }

  Transfer send_on(Tag tag) {
    return send(nodes_[sender], receiver, tag, pattern(message_bytes, tag),
                {.header = static_cast<std::uint32_t>(tag)});
  }
  Transfer send_page() {
    return {{}, [this](Bytes&, Callback callback) {
              return nodes_[sender].send(receiver, special, bytes_, std::move(callback));
            }};
  }
  Transfer receive_on(Tag tag) { return receive(nodes_[receiver], sender, tag, message_bytes); }

  void receive_the_others(Tag end = run_length) {
    for (Tag tag = 0; tag < end; ++tag) {
      if (tag != special) receives_.emplace(tag, receive_on(tag));
    }
  }
  /// Returns the special one, which `send_special` posts if it is given.
  Transfer send_run(const std::function<Transfer()>& send_special = {}) {
    in_a_turn(nodes_[sender], [&](protocol::Engine&) {
      for (Tag tag = 0; tag < run_length; ++tag)
        sends_.emplace(tag, tag == special && send_special ? send_special() : send_on(tag));
    });
    return sends_.at(special);
  }
  void expect_the_others_to_arrive() {
    for (const auto& [tag, received] : receives_) {
      EXPECT_TRUE(received.holds(message_bytes, tag));
      EXPECT_EQ(received.wait().header, tag);
      EXPECT_THAT(sends_.at(tag).wait(), Succeeded());
    }
    in_a_turn(nodes_[sender], [](protocol::Engine& engine) {
      EXPECT_NE(engine.outbox().bundler().last_number(), 0);
    });
  }

  const std::shared_ptr<void> page_{
      mmap(nullptr, page_bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0),
      [](void* page) { munmap(page, page_bytes); }};
  const std::span<std::byte> bytes_{static_cast<std::byte*>(page_.get()), message_bytes};
  Nodes nodes_{2};
  std::map<Tag, Transfer> sends_;
  std::map<Tag, Transfer> receives_;
};

TEST_F(Bundles, AMemberWithoutAReceiveHoldsUpNoOther) {
  receive_the_others();
  const Transfer sent = send_run();
  expect_the_others_to_arrive();
  EXPECT_TRUE(sent.stays_pending());
  EXPECT_TRUE(receive_on(special).holds(message_bytes, special));
  EXPECT_THAT(sent.wait(), Succeeded());
}

TEST_F(Bundles, WaitForReceivesThatComeLate) {
  const Transfer sent = send_run();
  EXPECT_TRUE(receive(nodes_[receiver], Sources::any(), special, 2 * message_bytes)
                  .holds(message_bytes, special));
  EXPECT_THAT(sent.wait(), Succeeded());
  receive_the_others();
  expect_the_others_to_arrive();
}

TEST_F(Bundles, AMemberIsCancelledAlone) {
  const Transfer sent = send_run();
  EXPECT_TRUE(sent.stays_pending());
  nodes_[sender].cancel(sent.id());
  EXPECT_THAT(sent.wait(), UndeliveredWith(ErrorCode::cancelled));
  receive_the_others();
  expect_the_others_to_arrive();
}

TEST_F(Bundles, AMemberIsTooLargeAlone) {
  receive_the_others();
  const Transfer received = receive(nodes_[receiver], sender, special, message_bytes - 1);
  EXPECT_THAT(send_run().wait(), UndeliveredWith(ErrorCode::too_large));
  expect_the_others_to_arrive();
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::too_large));
  EXPECT_EQ(received.buffer(), Bytes(message_bytes - 1));
}

/// The parameter is the rank whose special buffer is a page of its own.
class BundlesWithAPage : public Bundles, public testing::WithParamInterface<Rank> {
 protected:
  BundlesWithAPage() {
    if (GetParam() == receiver) std::ranges::fill(bytes_, std::byte{});
  }

  /// Returns the special send and receive.
  std::pair<Transfer, Transfer> post_all() {
    receive_the_others();
    if (GetParam() == sender) {
      const Transfer received = receive_on(special);
      return {send_run([this] { return send_page(); }), received};
    }
    const Transfer received({}, [this](Bytes&, Callback callback) {
      return nodes_[receiver].receive(sender, special, bytes_, std::move(callback));
    });
    return {send_run(), received};
  }
};

TEST_P(BundlesWithAPage, ThatIsBadFailOnlyItsMessage) {
  ASSERT_EQ(mprotect(bytes_.data(), page_bytes, PROT_NONE), 0);
  const auto [sent, received] = post_all();
  expect_the_others_to_arrive();
  EXPECT_THAT(sent.wait(), UndeliveredWith(ErrorCode::invalid_argument));
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::invalid_argument));
}

TEST_P(BundlesWithAPage, ThatIsSlowHoldUpOnlyItsMessage) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused";
  const SlowPage page(bytes_.data());
  const auto [sent, received] = post_all();
  page.await_touch();
  expect_the_others_to_arrive();
  EXPECT_TRUE(sent.stays_pending());
  page.page_in();
  EXPECT_THAT(sent.wait(), Succeeded());
  EXPECT_THAT(received.wait(), Succeeded());
  EXPECT_TRUE(std::ranges::equal(GetParam() == receiver ? bytes_ : std::span(received.buffer()),
                                 pattern(message_bytes, special)));
}

INSTANTIATE_TEST_SUITE_P(At, BundlesWithAPage, testing::Values(sender, receiver));

/// The page goes wrong after the bundle has been announced, and before it is pulled.
class AnnouncedBundles : public Bundles {
 protected:
  AnnouncedBundles() {
    EXPECT_TRUE(receive_on(run_length - 1).holds(message_bytes, run_length - 1));
  }

  Transfer receive_the_rest() {
    std::vector<Transfer> received;
    in_a_turn(nodes_[receiver], [&](protocol::Engine&) {
      received.push_back(receive_on(special));
      receive_the_others(run_length - 1);
    });
    return received.front();
  }

  const Transfer sent_ = send_run([this] { return send_page(); });
};

TEST_F(AnnouncedBundles, FailOnlyTheMemberWhosePageGoesBad) {
  ASSERT_EQ(mprotect(bytes_.data(), page_bytes, PROT_NONE), 0);
  const Transfer received = receive_the_rest();
  expect_the_others_to_arrive();
  EXPECT_THAT(sent_.wait(), UndeliveredWith(ErrorCode::invalid_argument));
  EXPECT_THAT(received.wait(), FailedWith(ErrorCode::invalid_argument));
}

TEST_F(AnnouncedBundles, HoldUpOnlyTheMemberWhosePageIsEvicted) {
  if (!open_userfaultfd()) GTEST_SKIP() << "userfaultfd is refused";
  const SlowPage page(bytes_.data());
  const Transfer received = receive_the_rest();
  page.await_touch();
  expect_the_others_to_arrive();
  EXPECT_TRUE(sent_.stays_pending());
  page.page_in();
  EXPECT_THAT(sent_.wait(), Succeeded());
  EXPECT_TRUE(received.holds(message_bytes, special));
}

}  // namespace
}  // namespace landfall::test
