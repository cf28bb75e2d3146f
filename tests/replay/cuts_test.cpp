#include "replay/run/cuts.hpp"

#include <gmock/gmock.h>

#include <fmt/format.h>

#include <deque>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "replay/plan/dataflow.hpp"
#include "replay/plan/plan.hpp"
#include "replay/resume/images.hpp"
#include "tests/bootstrap/property.hpp"
#include "tests/replay/graphs.hpp"

namespace landfall::replay {
namespace {

constexpr Rank part_count = 5;

struct Checkpoint {
  Position cut = 0;
  /// Each block holds its position.
  std::map<PartId, std::vector<RestoredBlock>> images{};
  std::uint64_t digest = 0;  ///< The sum of one more than each earlier task's position.

  template <typename T>
  void add(PartId image, BlockKey key, std::vector<T> values) {
    const auto owner = std::make_shared<std::vector<T>>(std::move(values));
    images[image].push_back({image, key, Pinned(std::as_bytes(std::span(*owner)), owner)});
  }

  [[nodiscard]] Restored restore(const std::vector<PartId>& wanted) const {
    Restored restored{.step = cut};
    if (images.empty()) return restored;
    for (const PartId image : std::set(wanted.begin(), wanted.end()))
      std::ranges::copy(images.at(image), std::back_inserter(restored.blocks));
    return restored;
  }
};

/// One view of a job, without threads. Tasks, transfers and votes happen in a random order.
class Model {
 public:
  Model(Layout& layout, const Checkpoint& from, Position spacing, const Window& window,
        unsigned seed)
      : last_(from), random_(seed) {
    std::set<BlockKey> needed;
    for (Rank rank = 0; rank < part_count; ++rank) {
      if (layout.parts_of(rank).empty()) continue;
      SavedState saved(layout, rank, std::bind_front(&Checkpoint::restore, &from));
      Member& member = members_.emplace_back(remainder_of(layout, rank, saved.cut()),
                                             Images(layout, rank), from.cut, spacing, window);
      const std::vector<Pinned> given = saved.blocks_for(member.rest);
      for (BlockIndex task = 0; task < member.rest.given; ++task) {
        RC_ASSERT(given[task].as<Position>().front() == member.position_of(task));
        needed.insert(member.position_of(task));
      }
      member.first_digest = saved.digest();
      digest_ += saved.digest();
      Actions actions;
      member.dataflow.start(actions);
      act(member, actions);
    }
    RC_ASSERT(digest_ == from.digest);
    for (const auto& [image, blocks] : from.images) {
      if (image == members_.front().images.index_image) continue;
      for (const RestoredBlock& block : blocks)
        RC_ASSERT(block.key == digest_key || needed.contains(block.key));
    }
  }

  /// Returns false once nothing is left to happen.
  bool step() {
    if (events_.empty()) return false;
    std::swap(events_[random_() % events_.size()], events_.back());
    const auto event = std::move(events_.back());
    events_.pop_back();
    event();
    if (random_() % 4 == 0) due_ == 0 ? vote() : save();
    return true;
  }

  [[nodiscard]] const Checkpoint& last() const { return last_; }
  [[nodiscard]] std::uint64_t digest() const { return digest_; }
  [[nodiscard]] bool finished() const {
    return std::ranges::all_of(members_, [](const Member& one) { return one.dataflow.finished(); });
  }

 private:
  struct Member {
    Member(Remainder own, Images its_images, Position start, Position spacing, const Window& window)
        : rest(std::move(own)),
          images(std::move(its_images)),
          dataflow(rest.part, window),
          cuts(rest.part, start, spacing, window.memory_bytes) {}

    [[nodiscard]] Position position_of(BlockIndex block) const {
      return rest.part.blocks[block].position;
    }

    Remainder rest;
    Images images;
    std::uint64_t first_digest = 0;
    Dataflow dataflow;
    Cuts cuts;
    std::set<BlockIndex> in_memory;
  };
  struct Queues {
    std::deque<std::function<void()>> sends;
    std::deque<std::function<void()>> receives;
  };

  void act(Member& member, const Actions& actions) {
    const Part& part = member.rest.part;
    const auto event = [this, &member](auto handle) {
      return [this, &member, handle] {
        Actions next;
        handle(member, next);
        act(member, next);
      };
    };
    for (const BlockIndex block : actions.releases) {
      if (!member.cuts.keeps(block)) member.in_memory.erase(block);
    }
    events_.insert(events_.end(), actions.ready_tasks,
                   event([this](Member& self, Actions& next) { run_task(self, next); }));
    for (const Actions::Send send : actions.sends) {
      post({part.rank, part.sends[send.index].destination, part.blocks[send.block].position},
           &Queues::sends,
           event([send](Member& self, Actions& next) { self.dataflow.handle_sent(send, next); }));
    }
    for (const BlockIndex block : actions.receives) {
      post({part.blocks[block].source, part.rank, part.blocks[block].position}, &Queues::receives,
           event([block](Member& self, Actions& next) {
             self.in_memory.insert(block);
             self.dataflow.handle_received(block, next);
           }));
    }
  }

  void post(std::tuple<Rank, Rank, Position> route, auto side, std::function<void()> on_match) {
    Queues& queues = routes_[route];
    (queues.*side).push_back(std::move(on_match));
    if (queues.sends.empty() || queues.receives.empty()) return;
    for (auto* queue : {&queues.sends, &queues.receives}) {
      events_.push_back(std::move(queue->front()));
      queue->pop_front();
    }
  }

  void run_task(Member& member, Actions& actions) {
    const BlockIndex task = member.dataflow.take_ready();
    for (const BlockIndex input : member.rest.part.inputs_of(task))
      RC_ASSERT(member.in_memory.contains(input));
    member.in_memory.insert(task);
    const std::uint64_t digest = task < member.rest.given ? 0 : member.position_of(task) + 1;
    digest_ += digest;
    member.cuts.handle_task_done(task, digest);
    member.dataflow.handle_task_done(task, actions);
  }

  void vote() {
    if (!on_all([](const Cuts& cuts) { return cuts.any_left() && cuts.has_reached_next(); }))
      return;
    Position cut = UINT32_MAX;
    bool can_save = random_() % 3 != 0;
    for (Member& member : members_) {
      const Cuts::Offer offer = member.cuts.offer();
      cut = std::min(cut, offer.furthest);
      can_save &= offer.can_save;
    }
    if (!can_save) return pass(cut);
    due_ = cut;
    for (Member& member : members_) member.dataflow.hurry(cut);
  }

  void save() {
    if (!on_all([this](const Cuts& cuts) { return cuts.has_completed(due_); })) return;
    last_ = {.cut = due_};
    last_.add(members_.front().images.index_image, 0, members_.front().images.index);
    for (const Member& member : members_) {
      std::uint64_t digest = member.first_digest + member.cuts.digest_before(due_);
      last_.digest += digest;
      for (const auto& [part, image] : member.images.of_part)
        last_.add(image, digest_key, std::vector{std::exchange(digest, 0)});
      for (BlockIndex block = 0; block < member.rest.origins.size(); ++block) {
        if (!member.cuts.crossings()[block].crosses(due_)) continue;
        RC_ASSERT(member.in_memory.contains(block));
        last_.add(member.images.of_part.at(member.rest.origins[block]), member.position_of(block),
                  std::vector{member.position_of(block)});
      }
    }
    pass(std::exchange(due_, 0));
  }

  void pass(Position cut) {
    for (Member& member : members_) {
      for (const BlockIndex block : member.cuts.pass(cut)) member.in_memory.erase(block);
    }
  }

  [[nodiscard]] bool on_all(const std::function<bool(const Cuts&)>& holds) const {
    return std::ranges::all_of(members_, holds, &Member::cuts);
  }

  Position due_ = 0;
  std::uint64_t digest_ = 0;
  Checkpoint last_;
  std::mt19937 random_;
  std::deque<Member> members_;
  std::vector<std::function<void()>> events_;
  std::map<std::tuple<Rank, Rank, Position>, Queues> routes_;
};

template <typename T>
T any_in(T least, T beyond) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<T>(least, beyond));
}

void run_through_faults() {
  const Graph graph = arbitrary_graph();
  const Plan plan(graph, {.ranks = part_count});
  std::vector<Part> parts;
  for (Rank rank = 0; rank < part_count; ++rank) parts.push_back(plan.part(rank));

  Checkpoint checkpoint;
  for (unsigned faults = 12;; --faults) {
    std::vector<Rank> owners(part_count);
    for (Rank& owner : owners) owner = any_in<Rank>(0, part_count);
    for (const Rank owner : std::vector(owners)) owners[owner] = owner;
    std::vector<Hands> hands;
    for (const Rank owner : owners) {
      Hands& of_part = hands.emplace_back(Hands{{owner}});
      for (Rank rank = 0; rank < part_count; ++rank) {
        if (rank != owner && owners[rank] == rank && any_in(0, 3) == 0)
          of_part.push_back({rank, any_in<std::uint64_t>(1, 4)});
      }
    }
    Layout layout(hands, [&](Rank part) -> const Part& { return parts[part]; });
    const Window window{.memory_bytes = *rc::gen::element<std::uint64_t>(1, 200'000, 1 << 30),
                        .receives = *rc::gen::element<std::uint32_t>(1, 1000)};
    Model model(layout, checkpoint, any_in<Position>(1, 12), window, any_in(0U, 1000U));
    auto steps = faults == 0 ? UINT32_MAX : any_in<std::uint32_t>(0, 200);
    while (steps > 0 && model.step()) --steps;
    checkpoint = model.last();
    RC_ASSERT(checkpoint.digest == std::uint64_t{checkpoint.cut} * (checkpoint.cut + 1) / 2);
    if (steps == 0) continue;
    RC_ASSERT(model.finished());
    RC_ASSERT(model.digest() == std::uint64_t{graph.size()} * (graph.size() + 1) / 2);
    if (faults == 0) return;
  }
}

TEST(Cuts, EachTaskCountsOnceThroughAnyFaultsAndDealings) {
  test::expect_property(run_through_faults);
}

TEST(Layout, SpreadsALostPartOverThoseWithTheLeastToDo) {
  std::string rows;
  for (int task = 0; task < 1000; ++task)
    rows += fmt::format("{},{},99,8,\n", task,
                        task < 400   ? 0
                        : task < 500 ? 1
                        : task < 700 ? 2
                                     : 3);
  const Graph graph = graph_of(rows);
  const Plan plan(graph, {.ranks = 4});
  std::vector<Part> parts;
  std::vector<std::uint64_t> work_us;
  for (Rank rank = 0; rank < 4; ++rank)
    work_us.push_back(work_of(parts.emplace_back(plan.part(rank))));

  Layout layout(deal_hands(std::vector<Rank>{0, 1, 2, 2}, work_us),
                [&](Rank part) -> const Part& { return parts[part]; });
  EXPECT_EQ(remainder_of(layout, 0, 0).part.tasks.size(), 400U);
  for (const Rank rank : {1, 2})
    EXPECT_NEAR(remainder_of(layout, rank, 0).part.tasks.size(), 300, 1);
}

struct Growth {
  double heaviest_load = 0;
  std::size_t most_parts_of_a_rank = 0;
  std::size_t spread_parts = 0;
};

Growth grow(const std::vector<std::uint64_t>& work_us, Rank added) {
  std::vector<Rank> ranks(work_us.size() + added);
  std::iota(ranks.begin(), ranks.end(), 0);
  const std::vector<Hands> hands =
      deal_hands(std::span(ranks).first(work_us.size()), work_us, std::span(ranks).last(added));
  std::vector<double> loads(ranks.size());
  std::vector<std::size_t> parts(ranks.size());
  Growth growth;
  for (Rank part = 0; part < hands.size(); ++part) {
    double weights = 0;
    for (const Hand& hand : hands[part]) weights += static_cast<double>(hand.weight);
    for (const auto& [rank, weight] : hands[part]) {
      loads[rank] += static_cast<double>(work_us[part] * weight) / weights;
      ++parts[rank];
    }
    growth.spread_parts += hands[part].size() > 1 ? 1 : 0;
  }
  growth.heaviest_load = std::ranges::max(loads);
  growth.most_parts_of_a_rank = std::ranges::max(parts);
  return growth;
}

TEST(Layout, NoAddedRankSlowsAJobOfAnySize) {
  for (const Rank size : {1, 2, 8, 64, 256, 1024, 4096}) {
    std::vector<std::uint64_t> work_us(size);
    for (Rank part = 0; part < size; ++part)
      work_us[part] = (part % 8 == 0 ? 2'000'000 : 1'000'000) + part * 7919 % 20'000;
    for (const Rank added : {1, 2, 8, 32, 100}) {
      SCOPED_TRACE(fmt::format("{} and {}", size, added));
      const Growth growth = grow(work_us, added);
      const auto before = static_cast<double>(std::ranges::max(work_us));
      EXPECT_LE(growth.heaviest_load, growth.spread_parts > 0 ? 0.95 * before : before);
      EXPECT_LE(growth.most_parts_of_a_rank, 17U);
    }
  }
}

TEST(Layout, AddedRanksRelieveTheHeaviestParts) {
  EXPECT_NEAR(grow({1000, 1000}, 3).heaviest_load, 400, 2);
  std::vector<std::uint64_t> work_us(4096, 1000);
  EXPECT_EQ(grow(work_us, 1).spread_parts, 0U);
  work_us[7] = 3000;
  EXPECT_NEAR(grow(work_us, 1).heaviest_load, 1500, 2);
  EXPECT_EQ(grow(work_us, 8).spread_parts, 1U);
}

TEST(Cuts, ATaskOfLowPriorityDelaysNoCheckpoint) {
  // Nothing waits for task 0, so it would run last.
  const Graph graph = graph_of("0,0,1,0,\n1,0,9,0,\n2,0,9,0,1\n3,0,9,0,2\n4,0,9,0,3\n");
  const Part part = Plan(graph, {}).part(0);
  Dataflow dataflow(part, {});
  Cuts cuts(part, 0, 2, 0);
  Actions actions;
  dataflow.start(actions);
  const auto run_task = [&] {
    const BlockIndex task = dataflow.take_ready();
    dataflow.handle_task_done(task, actions);
    return cuts.handle_task_done(task, 0);
  };
  EXPECT_FALSE(run_task());
  EXPECT_TRUE(run_task() && cuts.has_reached_next());
  EXPECT_FALSE(cuts.has_completed(2));
  dataflow.hurry(2);
  EXPECT_TRUE(run_task() && cuts.has_completed(2));
}

TEST(Cuts, ARankThatIsFarAheadGivesUpCutsAndNotItsMemory) {
  const Graph graph = graph_of("0,0,0,100,\n1,0,0,100,0\n2,0,0,100,1\n3,0,0,100,2\n4,0,0,0,3\n");
  const Part part = Plan(graph, {}).part(0);
  Cuts cuts(part, 0, 1, 200);
  for (BlockIndex task = 0; task < 5; ++task) cuts.handle_task_done(task, 0);
  EXPECT_TRUE(cuts.keeps(0) && cuts.keeps(1));
  EXPECT_FALSE(cuts.keeps(2) || cuts.keeps(3));

  EXPECT_THAT(cuts.offer(), testing::FieldsAre(2, true));
  EXPECT_THAT(cuts.pass(2), testing::UnorderedElementsAre(0, 1));
  EXPECT_THAT(cuts.offer(), testing::FieldsAre(4, false));
}

TEST(SavedState, RefusesADigestOfAnotherSize) {
  const Layout layout({{{0}}}, {});
  Checkpoint saved;
  saved.add(0, digest_key, std::vector<std::uint32_t>{1});
  saved.add(1, 0, std::vector<Rank>{});
  EXPECT_THROW(SavedState(layout, 0, std::bind_front(&Checkpoint::restore, &saved)), Exception);
}

}  // namespace
}  // namespace landfall::replay
