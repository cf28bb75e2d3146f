#include "protocol/session/express_lane.hpp"

#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <thread>

namespace landfall::protocol {
namespace {

using Entry = ExpressLane::Entry;
using testing::ElementsAre;

class RecordingSocket final : public Socket {
 public:
  Moved write(std::span<const iovec> from) override {
    if (during_write) during_write();
    if (is_full) return {};
    const std::size_t before = bytes.size();
    for (const iovec& part : from)
      std::copy_n(static_cast<std::byte*>(part.iov_base), part.iov_len, std::back_inserter(bytes));
    return {.bytes = bytes.size() - before};
  }

  Moved read(std::span<const iovec> /*into*/) override { return {}; }
  void watch(LoopIndex /*loop*/, Token /*token*/, bool /*writable*/) override {}
  void unwatch() override {}
  void shut_down() override {}
  void abort() override {}
  [[nodiscard]] bool is_connected() const override { return true; }
  [[nodiscard]] Duration round_trip() const override { return {}; }
  [[nodiscard]] std::uint64_t acknowledged_bytes() const override { return 0; }
  void wake_at(std::size_t /*bytes*/) override {}
  void limit_wire_bytes(std::size_t /*bytes*/) override {}
  void limit_held_bytes(std::size_t /*bytes*/) override {}
  void adapt_to_loss() override {}

  std::vector<std::byte> bytes;
  bool is_full = false;
  std::function<void()> during_write;
};

struct Post {
  Entry enter(ExpressLane& lane, Tag tag, bool may_ride = true) {
    send->tag = tag;
    wire::FrameWriter writer(space);
    writer.add({.type = wire::FrameType::eager, .tag = tag});
    parcel.is_taken = true;
    parcel.frames = writer.bytes();
    return lane.enter(*send, parcel, may_ride);
  }

  std::shared_ptr<Operation> send{Operation::allocate(Operation::Kind::send),
                                  std::mem_fn(&Operation::recycle)};
  std::array<std::byte, sizeof(wire::Frame)> space{};
  ExpressLane::Parcel parcel;
};

class Lane : public testing::Test {
 protected:
  void lend(std::uint32_t credit = 100) { lane_.lend(connection_, credit, {}, 0); }
  /// Tags count from 0.
  Entry enter(bool may_ride = true) {
    const Tag tag = posts_.size();
    return posts_.emplace_back().enter(lane_, tag, may_ride);
  }
  bool write() { return lane_.write(posts_.front().parcel); }

  static std::vector<Tag> tags_of(Batch sends) {
    std::vector<Tag> tags;
    while (Job* const send = sends.pop()) tags.push_back(static_cast<Operation*>(send)->tag);
    return tags;
  }

  [[nodiscard]] std::vector<Tag> written_tags() const {
    std::vector<Tag> tags;
    for (std::span rest(socket_->bytes); !rest.empty(); rest = rest.subspan(sizeof(wire::Frame))) {
      const wire::Parsed parsed = wire::parse(rest, tags.size());
      EXPECT_EQ(parsed.status, wire::Parsed::Status::whole);
      tags.push_back(parsed.frame.tag);
    }
    return tags;
  }

  RecordingSocket* socket_ = new RecordingSocket;
  Connection connection_{std::unique_ptr<Socket>(socket_), 1};
  ExpressLane lane_;
  std::deque<Post> posts_;
};

TEST_F(Lane, IsNotLentWhileASendOfAnEarlierSessionMayStillEnter) {
  {
    const ExpressLane::Pledge pledge(lane_);
    lend();
    EXPECT_EQ(enter(), Entry::refused);
  }
  lend();
  EXPECT_EQ(enter(), Entry::writer);
}

TEST_F(Lane, TakesOnePassengerAtATime) {
  lend();
  ASSERT_EQ(enter(), Entry::writer);
  lane_.admit_a_passenger();
  EXPECT_EQ(enter(false), Entry::refused);
  EXPECT_EQ(enter(), Entry::passenger);
  EXPECT_EQ(enter(), Entry::refused);
  EXPECT_FALSE(write());
  EXPECT_FALSE(posts_[2].parcel.is_taken);
  EXPECT_THAT(written_tags(), ElementsAre(0, 2));
  EXPECT_THAT(tags_of(lane_.collect()), ElementsAre(0, 2));
  EXPECT_EQ(enter(), Entry::writer);
}

TEST_F(Lane, LetsItsWriterGoAlthoughPassengersKeepComing) {
  lend();
  ASSERT_EQ(enter(), Entry::writer);
  lane_.admit_a_passenger();
  socket_->during_write = [this] { enter(); };
  EXPECT_FALSE(write());
  EXPECT_THAT(written_tags(), ElementsAre(0, 1, 2, 3));
}

TEST_F(Lane, TakesNoPassengerBeyondItsCredit) {
  lend(3);
  ASSERT_EQ(enter(), Entry::writer);
  lane_.admit_a_passenger();
  socket_->during_write = [this] { enter(); };
  EXPECT_TRUE(write());
  EXPECT_THAT(written_tags(), ElementsAre(0, 1, 2));
}

TEST_F(Lane, TakesNoPassengerOnceItIsRecalled) {
  lend();
  ASSERT_EQ(enter(), Entry::writer);
  lane_.admit_a_passenger();
  EXPECT_THAT(tags_of(lane_.recall()), ElementsAre(0));
  EXPECT_EQ(enter(), Entry::refused);
  EXPECT_TRUE(write());
  EXPECT_THAT(written_tags(), ElementsAre(0));
}

TEST_F(Lane, KeepsAPassengerThatARecallAndAFullSocketFollow) {
  lend();
  ASSERT_EQ(enter(), Entry::writer);
  lane_.admit_a_passenger();
  ASSERT_EQ(enter(), Entry::passenger);
  EXPECT_THAT(tags_of(lane_.recall()), ElementsAre(0, 1));
  socket_->is_full = true;
  EXPECT_TRUE(write());
  EXPECT_TRUE(lane_.recall().empty());
  EXPECT_TRUE(lane_.is_closed());
  socket_->is_full = false;
  connection_.write();
  EXPECT_THAT(written_tags(), ElementsAre(0, 1));
}

TEST_F(Lane, WritesInTheOrderThatTheEngineSeesAmongRacingThreads) {
  constexpr std::size_t posts = 4000;
  posts_.resize(posts);
  socket_->during_write = [] { std::this_thread::sleep_for(1us); };
  std::atomic<std::size_t> next = 0;
  Batch sends;
  lend();
  {
    std::array<std::jthread, 4> posters;
    for (std::jthread& poster : posters) {
      poster = std::jthread([&] {
        for (std::size_t tag = next++; tag < posts; tag = next++) {
          const Entry entry = posts_[tag].enter(lane_, tag);
          if (entry == Entry::refused) std::this_thread::sleep_for(1us);
          if (entry != Entry::writer) continue;
          lane_.admit_a_passenger();
          lane_.write(posts_[tag].parcel);
        }
      });
    }
    for (; next < posts; std::this_thread::sleep_for(100us)) {
      sends.append(lane_.recall());
      if (lane_.is_closed()) lend();
    }
  }
  sends.append(lane_.recall());
  EXPECT_FALSE(sends.empty());
  EXPECT_EQ(written_tags(), tags_of(std::move(sends)));
}

}  // namespace
}  // namespace landfall::protocol
