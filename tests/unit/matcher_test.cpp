// The Matcher against the plain rule: the oldest receive that takes from the sender, and the first
// arrival in line that the receive takes. A sender that has been served goes to the back.

#include "protocol/messaging/matcher.hpp"

#include <absl/container/flat_hash_map.h>
#include <gtest/gtest.h>

#include <deque>
#include <list>
#include <random>
#include <set>

#include "protocol/messaging/cancellation.hpp"

namespace landfall::protocol {
namespace {

constexpr Rank ranks = 24;

std::vector<wire::Member> roster_of(Rank size) {
  std::vector<wire::Member> roster(size);
  for (Rank rank = 0; rank < size; ++rank) roster[rank].rank = rank;
  return roster;
}

class Matching : public testing::TestWithParam<unsigned> {
 protected:
  ~Matching() override {
    for (Operation* receive : posted_) matcher_.remove(*receive);
    while (Arrival* arrival = matcher_.first_arrival_from({})) matcher_.remove(*arrival);
  }

  Rank below(Rank limit) { return random_() % limit; }

  Sources some_sources() {
    if (below(200) == 0) return Sources::any();
    return Sources::of({below(ranks), below(ranks / 2), below(ranks / 2)});
  }

  void post() {
    Operation& receive = receives_.emplace_back();
    receive.order = receives_.size();
    receive.tag = below(2);
    receive.sources = some_sources();
    const auto expected = std::ranges::find_if(held_, [&](const Arrival* arrival) {
      const Key& key = arrival->envelope.key;
      return key.tag == receive.tag && receive.sources.contains(key.peer);
    });
    ReceiveQueue& queue = matcher_.queue_for(receive);
    ASSERT_EQ(matcher_.arrival_for(queue), expected == held_.end() ? nullptr : *expected);
    if (expected == held_.end()) {
      posted_.push_back(&receive);
      return matcher_.add(receive, queue);
    }
    matcher_.erase_if_unused(queue);
    const Key served = matcher_.remove(**expected)->envelope.key;
    held_.erase(expected);
    if (--counts_[served] > 0) held_.push_back(&matcher_.find(served)->early.front());
  }

  void arrive() {
    const Key key{.tag = below(2), .peer = below(ranks)};
    const auto expected = std::ranges::find_if(posted_, [&](const Operation* receive) {
      return receive->tag == key.tag && receive->sources.contains(key.peer);
    });
    ReceiveQueue* const queue = matcher_.receives_for(key);
    ASSERT_EQ(queue == nullptr ? nullptr : &queue->posted.front(),
              expected == posted_.end() ? nullptr : *expected);
    if (queue == nullptr) {
      auto arrival = std::make_unique<Arrival>(Arrival{.envelope = {key}});
      if (counts_[key]++ == 0) held_.push_back(arrival.get());
      return matcher_.add(std::move(arrival));
    }
    matcher_.remove(**expected);
    posted_.erase(expected);
  }

  /// The cancelled receives stay in the Matcher, as they do until a task has failed them.
  void cancel() {
    if (posted_.empty()) return;
    Operation& first = **std::next(posted_.begin(), below(posted_.size()));
    const std::uint64_t last_order = receives_.size();
    const Cancellation::Request request{first.order, Matcher::name_of(*first.posted_in),
                                        last_order};
    for (Cancellation spreading(matcher_, {first.tag, first.channel}, request);
         !spreading.is_done();) {
      if (Operation* const next = spreading.step()) matcher_.cancel_from(*next, last_order);
      if (below(8) == 0) post();
    }
    std::set<Rank> reached;
    posted_.remove_if([&](const Operation* later) {
      const auto is_source = [&](Rank rank) { return later->sources.contains(rank); };
      const bool goes = later == &first || (later->tag == first.tag && later->order <= last_order &&
                                            std::ranges::any_of(reached, is_source));
      for (Rank rank = 0; goes && rank < ranks; ++rank) {
        if (is_source(rank)) reached.insert(rank);
      }
      EXPECT_EQ(Matcher::is_cancelled(*later), goes);
      return goes;
    });
  }

 private:
  std::mt19937 random_{GetParam()};
  std::deque<Operation> receives_;
  Peers peers_{roster_of(ranks)};
  Matcher matcher_{peers_, 0};
  std::list<Operation*> posted_;
  std::list<Arrival*> held_;  ///< The first of each tag from each sender.
  absl::flat_hash_map<Key, unsigned> counts_;
};

INSTANTIATE_TEST_SUITE_P(, Matching, testing::Range(0U, 4U));

TEST_P(Matching, AgreesWithALinearSearch) {
  // Receives and arrivals take turns at running far ahead.
  for (unsigned step = 0; step < 20'000 && !HasFailure(); ++step) {
    if (below(50) == 0) cancel();
    (below(4) == 0) == (step / 2'000 % 2 == 0) ? arrive() : post();
  }
}

TEST(Withdrawn, ArrivalsMatchNothingWhileTheyWaitToBeDropped) {
  Peers peers(roster_of(2));
  Matcher matcher(peers, 0);
  const Key key{.peer = 1};
  for (std::uint64_t sequence = 0; sequence < 2; ++sequence) {
    matcher.add(std::make_unique<Arrival>(Arrival{.envelope = {.key = key, .sequence = sequence}}));
  }
  SourceBucket& bucket = *matcher.find(key);
  bucket.withdrawn_from = 1;
  matcher.remove(*matcher.arrival_for(bucket));
  EXPECT_EQ(matcher.arrival_for(bucket), nullptr);
  EXPECT_EQ(matcher.arrival_for(matcher.queue_for(Operation())), nullptr);
  matcher.remove(*matcher.first_arrival_on(key));
  EXPECT_EQ(matcher.find(key), nullptr);
}

/// Receives from one peer, whose `order` rises in steps of two.
class DeepQueue : public testing::Test {
 protected:
  DeepQueue() { post(10'000); }
  ~DeepQueue() override {
    for (Operation& receive : receives_) matcher_.remove(receive);
  }

  void post(std::size_t count) {
    for (; count > 0; --count) {
      Operation& receive = receives_.emplace_back();
      receive.order = 2 * receives_.size();
      receive.sources = 1;
      matcher_.add(receive, matcher_.queue_for(receive));
    }
  }

  /// What goes first with a receive that was posted just before the one at `index`.
  const Operation* first_taken_from(std::size_t index) {
    return matcher_.first_after({}, {ReceiveQueue::Kind::one_source, 1}, 2 * index + 1);
  }

  Peers peers_{roster_of(2)};
  Matcher matcher_{peers_, 0};
  std::deque<Operation> receives_;
};

TEST_F(DeepQueue, GivesACancelItsFirstLaterReceiveFromAnyPlace) {
  matcher_.cancel_from(receives_[3'000], receives_.back().order);
  post(3'000);
  for (std::size_t i = 0; i < receives_.size(); ++i)
    ASSERT_EQ(first_taken_from(i), &receives_[i >= 3'000 && i < 10'000 ? 10'000 : i]);
}

TEST_F(DeepQueue, IsNotWalkedByACancel) {
  // A walk from either end would stop at one of these.
  const std::uint64_t early = std::exchange(receives_[1'000].order, UINT64_MAX);
  const std::uint64_t late = std::exchange(receives_[9'000].order, 0);
  EXPECT_EQ(first_taken_from(5'000), &receives_[5'000]);
  receives_[1'000].order = early;
  receives_[9'000].order = late;
}

}  // namespace
}  // namespace landfall::protocol
