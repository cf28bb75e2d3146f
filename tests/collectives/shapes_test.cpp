#include <gmock/gmock.h>

#include <map>
#include <set>

#include "collectives/rounds.hpp"

namespace landfall::collectives {
namespace {

/// Appends the subtree of `member`, each member before its children, and returns its height.
std::size_t walk(Group tree, std::size_t member, std::size_t fan_out,
                 std::vector<std::size_t>& visited) {
  visited.push_back(member);
  const TreePlace place = place_in_tree(tree, member, fan_out);
  EXPECT_LE(place.children.size(), fan_out);
  std::size_t height = 0;
  for (const Group child : place.children) {
    EXPECT_EQ(place_in_tree(tree, child.first, fan_out).parent, member);
    height = std::max(height, 1 + walk(tree, child.first, fan_out, visited));
  }
  return height;
}

TEST(Tree, VisitsEveryMemberOnceInRankOrder) {
  std::vector<std::size_t> members;
  for (Group tree{5, 1}; tree.end() < 140; ++tree.size) {
    members.push_back(tree.end() - 1);
    for (const std::size_t fan_out : {1, 2, 10}) {
      std::vector<std::size_t> visited;
      walk(tree, tree.first, fan_out, visited);
      ASSERT_EQ(visited, members);
    }
  }
}

TEST(Tree, ReachesAThousandMembersInThreeHops) {
  std::vector<std::size_t> visited;
  EXPECT_EQ(walk({0, 1000}, 0, 10, visited), 3);
}

/// Plays the rounds of a whole group, with the messages on one link held back if it is given.
class Play {
 public:
  using Link = std::pair<std::size_t, std::size_t>;

  explicit Play(std::size_t size) {
    for (std::size_t member = 0; member < size; ++member) plans_.emplace_back(size, member);
  }

  [[nodiscard]] const Rounds& rounds_of(std::size_t member) const { return plans_[member]; }

  /// The members that finish. Each must end up with all values, in order.
  [[nodiscard]] std::set<std::size_t> run(std::optional<Link> held = {}) const {
    std::vector<State> states(plans_.size());
    for (std::size_t member = 0; member < states.size(); ++member) states[member].has = {member, 1};
    std::map<Link, Group> sent;
    std::set<std::size_t> finished;
    for (bool has_moved = true; std::exchange(has_moved, false);) {
      for (std::size_t member = 0; member < states.size(); ++member) {
        while (!finished.contains(member) && step(member, states[member], sent, held)) {
          has_moved = true;
          if (states[member].round < plans_[member].all().size()) continue;
          EXPECT_EQ(states[member].has.size, states.size());
          finished.insert(member);
        }
      }
    }
    return finished;
  }

 private:
  struct State {
    Group has;
    std::size_t round = 0;
    bool has_sent = false;
  };

  bool step(std::size_t member, State& state, std::map<Link, Group>& sent,
            std::optional<Link> held) const {
    const Rounds::Round& round = plans_[member].all()[state.round];
    if (!std::exchange(state.has_sent, true)) {
      for (const std::size_t target : round.targets)
        EXPECT_TRUE(sent.emplace(Link(member, target), state.has).second);
      return true;
    }
    Group merged{round.operands.front().group.first, 0};
    for (const auto& [source, group] : round.operands) {
      const Link link(source, member);
      if (source != member && (link == held || !sent.contains(link))) return false;
      const Group given = source == member ? state.has : sent.at(link);
      EXPECT_TRUE(given.first == merged.end() && given.first == group.first &&
                  given.size == group.size);
      merged.size += given.size;
    }
    state = {merged, state.round + 1};
    return true;
  }

  std::vector<Rounds> plans_;
};

TEST(Rounds, GiveEveryMemberAllValuesInRankOrder) {
  for (std::size_t size = 1; size <= 1100; size += 1 + size / 70 * 50)
    ASSERT_EQ(Play(size).run().size(), size);
}

TEST(Rounds, LetNoMemberFinishWithoutAnothersFirstHopToIt) {
  for (const std::size_t size : {2, 5, 14, 23, 70}) {
    const Play play(size);
    for (std::size_t member = 0; member < size; member += 1 + size / 10) {
      for (std::size_t other = 0; other < size; ++other) {
        const auto hop = play.rounds_of(member).first_hop_to(other);
        if (other == member || !hop) continue;
        ASSERT_FALSE(play.run(Play::Link(member, *hop)).contains(other)) << member << ' ' << other;
      }
    }
  }
}

}  // namespace
}  // namespace landfall::collectives
