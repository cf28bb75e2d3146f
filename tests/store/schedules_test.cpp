// Seeded schedules of publishes, gets and faults, on the store's own logic and a simulated channel.

#include <gtest/gtest.h>

#include "tests/store/simulated_network.hpp"
#include "tests/support/payload.hpp"

namespace landfall::test {
namespace {

using namespace std::chrono_literals;

constexpr BlockKey keys = 3;
constexpr Rank owners = 2;
constexpr std::size_t largest_block = 4 * store::min_chunk_bytes + 5;

class Schedule {
 public:
  explicit Schedule(std::uint64_t seed) : random_(seed) {
    for (Rank rank = 0; rank < size_; ++rank)
      network_.machine(rank).open(options_, store::Cache::make_pool(options_));
    network_.should_damage = [this](std::span<const std::byte> source) {
      return random_.one_in(30) && std::ranges::none_of(blocks_, [&](const Publication& block) {
               return std::to_address(block.bytes.begin()) <= source.data() &&
                      source.data() < std::to_address(block.bytes.end());
             });
    };
  }

  void run() {
    for (int step = 0; step < 80; ++step) {
      act();
      network_.run_for(random_.one_in(2) ? 0ms : random_.spread(10us, 1s));
      for (Rank rank = 0; rank < size_; ++rank)
        EXPECT_LE(network_.machine(rank).snapshot().cached_bytes, options_.cache_bytes);
    }
    for_each_name([this](BlockName name) { publish(name); });
    network_.run_for(10min);
    for (const Request& request : requests_) EXPECT_TRUE(request.is_done) << "a get hangs";

    for_each_name([this](BlockName name) { withdraw(name); });
    network_.run_for(1min);
    for (const Publication& block : blocks_) EXPECT_TRUE(block.is_released);
    for (Rank rank = 0; rank < size_; ++rank)
      EXPECT_EQ(network_.machine(rank).snapshot().pinned_bytes, 0);
    // A relay that was left may have been cut off before it heard what to send.
    if (losses_.empty()) {
      EXPECT_EQ(network_.pending_operations(), 0);
    }
  }

 private:
  /// Times are counts of the schedule's actions.
  struct Publication {
    BlockName name;
    std::uint64_t published_at;
    std::uint64_t withdrawn_at = UINT64_MAX;
    std::size_t size;
    Bytes bytes;
    bool is_released = false;
  };
  struct Request {
    Rank rank;
    std::vector<BlockName> names;
    std::uint64_t posted_at;
    bool is_cancelled = false;
    bool is_done = false;
  };

  static void for_each_name(auto visit) {
    for (BlockKey index = 0; index < owners * keys; ++index)
      visit(BlockName{static_cast<Rank>(index / keys), index % keys});
  }
  BlockName some_name() { return {static_cast<Rank>(random_.below(owners)), random_.below(keys)}; }
  Rank some_rank() { return random_.below(size_); }

  void act() {
    const std::uint64_t dice = random_.below(has_faults_ ? 100 : 95);
    if (dice < 20) return publish(some_name());
    if (dice < 30) return withdraw(some_name());
    if (dice < 65) return get(some_rank(), {some_name()});
    if (dice < 80) return get(some_rank(), {some_name(), some_name()});
    if (dice < 85) {
      const BlockName name = some_name();
      for (Rank rank = 0; rank < size_; ++rank) get(rank, {name});
    } else if (dice < 95) {
      cancel();
    } else {
      dice < 99 ? end_session(some_rank(), some_rank()) : restart(some_rank());
    }
  }

  void publish(BlockName name) {
    store::Directory& directory = network_.machine(name.owner).directory();
    if (directory.contains(name.key)) return;
    const auto size = random_.pick<std::size_t>({0, 100, 9000, largest_block, largest_block});
    ++clock_;
    Publication& block = blocks_.emplace_back(Publication{
        .name = name, .published_at = clock_, .size = size, .bytes = pattern(size, clock_)});
    directory.publish(name.key, ++last_version_[name.owner],
                      {block.bytes, network_.on_release([&block] {
                         block.is_released = true;
                         std::ranges::fill(block.bytes, std::byte{});
                       })});
  }

  void withdraw(BlockName name) {
    network_.machine(name.owner).directory().withdraw(name.key);
    for (Publication& block : blocks_) {
      if (block.name.owner == name.owner && block.name.key == name.key)
        block.withdrawn_at = std::min(block.withdrawn_at, ++clock_);
    }
  }

  void get(Rank rank, const std::vector<BlockName>& names) {
    Request& request = requests_.emplace_back(Request{rank, names, ++clock_});
    network_.machine(rank).gets().start(
        GetId{request.posted_at}, names, static_cast<std::int32_t>(random_.below(3)),
        [this, &request](const Completion& done, std::vector<Pinned> pins) {
          EXPECT_FALSE(std::exchange(request.is_done, true));
          if (!done.ok()) return check_failure(request, done);
          for (const BlockName& name : request.names)
            EXPECT_TRUE(name.owner == request.rank || restarted_at_[name.owner] < request.posted_at)
                << "an owner was replaced";
          // They are checked when they are let go, so they must have stayed in place until then.
          network_.after(random_.spread(1us, 2s), [this, &request, pins = std::move(pins)] {
            for (std::size_t index = 0; index < request.names.size(); ++index)
              EXPECT_TRUE(is_fresh(request, request.names[index], pins.at(index))) << "wrong bytes";
          });
        });
  }

  void cancel() {
    if (requests_.empty()) return;
    Request& request =
        requests_.rbegin()[random_.below(std::min<std::size_t>(requests_.size(), 4))];
    request.is_cancelled = true;
    network_.machine(request.rank).gets().cancel(GetId{request.posted_at});
  }

  void end_session(Rank one, Rank other) {
    if (one == other) return;
    losses_.insert(std::minmax(one, other));
    network_.end_session(one, other, random_.spread(1ms, 2s));
  }

  void restart(Rank rank) {
    for (BlockKey key = 0; key < keys; ++key) withdraw({rank, key});
    for (Rank peer = 0; peer < size_; ++peer) losses_.insert(std::minmax(rank, peer));
    network_.restart(rank);
    restarted_at_[rank] = ++clock_;
    network_.machine(rank).open(options_, store::Cache::make_pool(options_));
    last_version_.erase(rank);
  }

  /// Whether the key had these bytes at some time since the get was posted.
  [[nodiscard]] bool is_fresh(const Request& request, BlockName name, const Pinned& pinned) const {
    return std::ranges::any_of(blocks_, [&](const Publication& block) {
      return block.name.owner == name.owner && block.name.key == name.key &&
             block.withdrawn_at > request.posted_at && block.size == pinned.size() &&
             is_pattern(pinned.as<std::byte>(), block.published_at);
    });
  }

  /// Only its owner's loss may fail a get, and never a relay's.
  void check_failure(const Request& request, const Completion& done) const {
    const ErrorCode code = done.error.code;
    const Rank culprit = code == ErrorCode::closed ? request.rank : done.peer;
    const bool is_a_loss = code == ErrorCode::closed || code == ErrorCode::peer_lost;
    EXPECT_TRUE(is_a_loss ? losses_.contains(std::minmax(request.rank, culprit))
                          : code == ErrorCode::cancelled && request.is_cancelled)
        << done.error.message;
  }

  sim::Random random_;
  const Rank size_ = random_.between(2, 9);
  const bool has_faults_ = random_.one_in(2);
  const StoreOptions options_{.cache_bytes = random_.pick({2, 3, 100}) * largest_block,
                              .unpinned_bytes = random_.pick({0, 1, 100}) * largest_block,
                              .waiting_gets = random_.pick({0U, 2U, 1000U})};
  std::uint64_t clock_ = 0;
  std::map<Rank, std::uint64_t> last_version_;
  std::map<Rank, std::uint64_t> restarted_at_;
  std::deque<Publication> blocks_;
  std::deque<Request> requests_;
  std::set<std::pair<Rank, Rank>> losses_;
  SimulatedNetwork network_{random_, size_, random_.pick({1U, 2U, 4U})};
};

void run_seeds(std::uint64_t first, std::uint64_t count) {
  for (std::uint64_t seed = first; seed < first + count && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Schedule(seed).run();
  }
}

TEST(StoreSchedules, KeepEveryPromise) { run_seeds(1, 100); }
TEST(HeavyStoreSchedules, KeepEveryPromise) { run_seeds(1000, 5000); }

TEST(StoreScripts, AGetAfterAReadmissionDoesNotWaitForTheDownloadOfThoseThatAreStillFailing) {
  const auto bytes = pattern(1 << 20);
  sim::Random random(1);
  SimulatedNetwork network(random, 2, 1);
  for (Rank rank = 0; rank < 2; ++rank) network.machine(rank).open({}, store::Cache::make_pool({}));
  network.machine(1).directory().publish(0, 1, {bytes, network.on_release([] {})});
  std::map<ErrorCode, int> outcomes;
  const auto get = [&](std::uint64_t id) {
    network.machine(0).gets().start(
        GetId{id}, std::array{BlockName{1, 0}}, 0,
        [&](const Completion& done, const std::vector<Pinned>&) { ++outcomes[done.error.code]; });
  };
  constexpr int old_gets = 3000;
  for (int id = old_gets; id > 0; --id) get(id);
  // The first to be answered has the highest id, and so is the last to fail.
  for (StoreSnapshot seen; seen.pinned_bytes == 0 && network.run_next();)
    seen = network.machine(0).snapshot();
  network.turn_delay = 1min;
  network.end_session(0, 1, 1ms);
  network.run_for(5s);
  get(old_gets + 1);
  network.run_for(10min);
  EXPECT_EQ(outcomes[ErrorCode::peer_lost], old_gets);
  EXPECT_EQ(outcomes[ErrorCode::ok], 1);
}

TEST(StoreScripts, AGetFromTwoOwnersFailsIfOneWasReplacedAlthoughItsErrorsAreLate) {
  const auto bytes = pattern(100);
  std::optional<ErrorCode> outcome;
  sim::Random random(1);
  SimulatedNetwork network(random, 3, 1);
  network.failure_delay = 30s;
  for (Rank rank = 0; rank < 3; ++rank) network.machine(rank).open({}, store::Cache::make_pool({}));
  const auto publish_at = [&](Rank owner) {
    network.machine(owner).directory().publish(0, 1, {bytes, network.on_release([] {})});
  };

  publish_at(1);
  const std::vector<BlockName> names{{1, 0}, {2, 0}};
  network.machine(0).gets().start(
      GetId{1}, names, 0,
      [&](const Completion& done, const std::vector<Pinned>&) { outcome = done.error.code; });
  network.run_for(10s);
  network.restart(1);
  publish_at(2);
  network.run_for(1min);
  EXPECT_EQ(outcome, ErrorCode::peer_lost);
}

}  // namespace
}  // namespace landfall::test
