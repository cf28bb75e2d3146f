// Random histories of a job with checkpoints in memory. None has a fault that the contract lets
// lose one, so each `restore` must give the last confirmed step, or a later one.
#include <fmt/ranges.h>

#include <future>
#include <random>
#include <thread>

#include "checkpoint/own_node.hpp"
#include "tests/checkpoint/job.hpp"

namespace landfall::test::saving {
namespace {

class History {
 public:
  explicit History(unsigned seed) : dice_(seed) { job_.start_and_save(confirmed_); }

  void take_step() {
    const std::array steps{&History::leave,   &History::leave,         &History::kill,
                           &History::restart, &History::restart,       &History::restart,
                           &History::outage,  &History::view,          &History::restore,
                           &History::save,    &History::save_and_leave};
    (this->*steps[dice_() % steps.size()])();
  }

  void restore() {
    view();
    told_ += "restore; ";
    ASSERT_THAT(job_.restore(), all_succeed());
    EXPECT_TRUE(job_.step == confirmed_ || job_.step == tried_) << job_.step;
    confirmed_ = job_.step;
    may_save_ = true;
    has_two_copies_ = hosts_in_use() > 1;
  }

  [[nodiscard]] const std::string& told() const { return told_; }

 private:
  detail::Core& core_of(Rank rank) { return checkpoint::OwnNode(job_.nodes[rank]).core(); }
  [[nodiscard]] Rank host_of(Rank rank) const { return rank / ranks_on_a_host_; }

  [[nodiscard]] std::size_t hosts_in_use() const {
    std::set<Rank> hosts;
    for (const auto& [rank, member] : job_.members) hosts.insert(host_of(rank));
    return hosts.size();
  }

  /// Never all of them.
  std::vector<Rank> some_ranks() {
    std::vector<Rank> ranks;
    for (const auto& [rank, member] : job_.members)
      ranks.insert(ranks.begin() + static_cast<long>(dice_() % (ranks.size() + 1)), rank);
    ranks.resize(ranks.size() > 1 ? 1 + dice_() % (ranks.size() - 1) : 0);
    return ranks;
  }

  void together(const std::vector<Rank>& ranks, const std::function<void(Rank)>& work) {
    std::vector<std::jthread> threads;
    threads.reserve(ranks.size());
    for (const Rank rank : ranks) threads.emplace_back(work, rank);
  }

  void close(const std::vector<Rank>& ranks) {
    told_ += fmt::format("close {}; ", ranks);
    together(ranks, [this](Rank rank) { job_.nodes[rank].close(); });
    for (const Rank rank : ranks) job_.members.erase(rank);
    may_save_ = may_save_ && ranks.empty();
    has_two_copies_ = has_two_copies_ && hosts_in_use() > 1;
  }

  void leave() {
    const std::vector<Rank> ranks = some_ranks();
    if (!ranks.empty() && dice_() % 3 == 0) {
      told_ += fmt::format("{} destroys its checkpoints; ", ranks[0]);
      job_.members.erase(ranks[0]);
    }
    close(ranks);
  }

  void kill() {
    if (!std::exchange(has_two_copies_, false)) return;
    const Rank host = host_of(some_ranks().front());
    told_ += fmt::format("kill host {}; ", host);
    for (Rank rank = 0; rank < size_; ++rank) {
      if (host_of(rank) == host) job_.close_abruptly(rank);
    }
    may_save_ = false;
  }

  void restart() {
    for (Rank rank = 0; rank < size_; ++rank) {
      if (job_.members.contains(rank) || dice_() % 3 == 0) continue;
      told_ += fmt::format("restart {}; ", rank);
      job_.replace(rank);
      may_save_ = false;
    }
  }

  /// It has healed, but it has ended every session.
  void outage() {
    told_ += "outage; ";
    for (const auto& [rank, member] : job_.members) {
      std::packaged_task<void(protocol::Engine&)> cut([](protocol::Engine& engine) {
        for (Rank other = 0; other < engine.size(); ++other) {
          protocol::Peer& peer = engine.peer(other);
          if (peer.is_live()) engine.sessions().lose(peer, "an outage", /*send_notice=*/false);
        }
      });
      const std::future<void> done = cut.get_future();
      core_of(rank).command(std::move(cut));
      done.wait();
    }
    may_save_ = false;
  }

  void view() {
    told_ += "view; ";
    job_.next_view();
    may_save_ = false;
  }

  void save() {
    if (!may_save_) return restore();
    told_ += "save; ";
    EXPECT_THAT(job_.save(confirmed_ = ++tried_), all_succeed());
  }

  /// The save is that of a late exit handler, or it is under way as they close.
  void save_and_leave() {
    if (!may_save_) return restore();
    const std::vector<Rank> ranks = some_ranks();
    if (dice_() % 2 == 0) {
      told_ += fmt::format("exit {}; ", ranks);
      together(ranks, [this](Rank rank) { core_of(rank).prepare_to_leave(); });
      save();
      return close(ranks);
    }
    told_ += "begin a save; ";
    const Inbox<Completion> saves;
    std::size_t pending = job_.members.size();
    ++tried_;
    for (auto& [rank, member] : job_.members)
      member.save(tried_, job_.blocks_of(rank, tried_), saves);
    close(ranks);
    for (; pending > 0; --pending) {
      if (saves.next().ok()) confirmed_ = tried_;
    }
  }

  std::mt19937 dice_;
  Rank size_ = 2 + dice_() % 5;
  Rank ranks_on_a_host_ = 1 + dice_() % 2;
  std::string told_ = fmt::format("{} ranks, {} on a host: ", size_, ranks_on_a_host_);
  Job job_{size_, CheckpointOptions(), [this](Options& options) {
             options.interface = fmt::format("127.0.0.{}", 1 + host_of(options.rank));
             options.log_level = LogLevel::error;
           }};
  std::uint64_t confirmed_ = 1;
  std::uint64_t tried_ = 1;
  bool may_save_ = true;
  bool has_two_copies_ = hosts_in_use() > 1;
};

class ARandomHistory : public testing::TestWithParam<unsigned> {};
constexpr unsigned histories = 12;
INSTANTIATE_TEST_SUITE_P(, ARandomHistory, testing::Range(0U, histories));

// `--gtest_random_seed` chooses other histories.
TEST_P(ARandomHistory, LosesNoConfirmedCheckpoint) {
  History history(GTEST_FLAG_GET(random_seed) * histories + GetParam());
  EXPECT_NO_THROW({
    for (int step = 0; step < 16 && !HasFailure(); ++step) history.take_step();
    if (!HasFailure()) history.restore();
  });
  EXPECT_FALSE(HasFailure()) << history.told();
}

}  // namespace
}  // namespace landfall::test::saving
