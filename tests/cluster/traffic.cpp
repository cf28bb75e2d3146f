#include "tests/cluster/traffic.hpp"

#include <fstream>

#include <fmt/format.h>
#include <sys/stat.h>

#include <atomic>
#include <numeric>

namespace landfall::test {
namespace {

void require(const testing::AssertionResult& result) {
  if (!result) throw std::runtime_error(result.message());
}

testing::AssertionResult succeed_in_order(const std::vector<Transfer>& transfers) {
  Clock::time_point previous;
  for (const auto& transfer : transfers) {
    const Completion& done = transfer.wait();
    if (!done.ok()) return testing::AssertionFailure() << done;
    if (done.ready_at < previous) return testing::AssertionFailure() << "out of order: " << done;
    previous = done.ready_at;
  }
  return testing::AssertionSuccess();
}

}  // namespace

void trade(const Channel& channel, Rank peer, const std::vector<std::size_t>& sizes,
           std::uint64_t round) {
  const auto seed = [&](Rank sender, std::size_t i) { return (round << 32) + (sender << 8) + i; };
  std::vector<Transfer> sends;
  std::vector<Transfer> receives;
  for (std::size_t i = 0; i < sizes.size(); ++i) {
    sends.push_back(send(channel, peer, tag, pattern(sizes[i], seed(channel.rank(), i))));
    receives.push_back(receive(channel, peer, tag, sizes[i]));
  }
  require(succeed_in_order(receives));
  require(succeed_in_order(sends));
  for (std::size_t i = 0; i < sizes.size(); ++i)
    require(receives[i].holds(sizes[i], seed(peer, i)));
}

void trade_until_enough(Scenario& job, const Channel& channel, Rank peer,
                        const std::vector<std::size_t>& sizes) {
  for (std::uint64_t round = 0;; ++round) {
    trade(channel, peer, sizes, round);
    job.mark("round");
    const bool enough = job.count("enough") > 0;
    const auto mine = send(channel, peer, tag, Bytes(enough ? 1 : 0));
    const auto theirs = receive(channel, peer, tag, 1);
    require(succeed_in_order({mine}));
    require(succeed_in_order({theirs}));
    if (enough && theirs.wait().size == 1) return;
  }
}

void await_more_rounds(Scenario& job) {
  job.await("round", job.count("round") + job.processes().size() + 1);
}

void catch_up(const Node& node, Rank peer) { trade(node.channel(99), peer, {0}); }

testing::AssertionResult has_lost_nobody(const Node& node) {
  for (const PeerSnapshot& peer : inspect(node).peers) {
    if (peer.state == PeerState::lost) return testing::AssertionFailure() << "lost " << peer.rank;
  }
  return testing::AssertionSuccess();
}

Options in_subfolder(Options options, std::size_t number) {
  options.job_dir += fmt::format("/{}", number);
  mkdir(options.job_dir.c_str(), 0700);
  return options;
}

Options without_a_log(Scenario& job, Options options) {
  options.exchange = [&job, rank = options.rank, size = options.size,
                      stem = options.job_dir + "/given-"](const std::string& mine) {
    std::ofstream(stem + std::to_string(rank)) << mine;
    job.meet("given", size);
    std::vector<std::string> all;
    for (Rank each = 0; each < size; ++each) {
      std::ifstream file(stem + std::to_string(each));
      all.emplace_back(std::istreambuf_iterator<char>(file), std::istreambuf_iterator<char>());
    }
    return all;
  };
  return options;
}

std::vector<Rank> ranks_between(Rank first, Rank end) {
  std::vector<Rank> ranks(end - first);
  std::iota(ranks.begin(), ranks.end(), first);
  return ranks;
}

struct Tally::State {
  std::atomic<std::size_t> remaining;
  std::atomic<bool> failed = false;
  Completions verdict;  // The first failure, or else the last success.
};

Tally::Tally(std::size_t expected) : state_(std::make_shared<State>()) {
  state_->remaining = expected;
  if (expected == 0) state_->verdict({});
}

void Tally::operator()(const Completion& done) const {
  const bool first_failure = !done.ok() && !state_->failed.exchange(true);
  if (first_failure) state_->verdict(done);
  const std::size_t before = state_->remaining--;
  EXPECT_GT(before, 0U) << "one completion too many: " << done;
  if (before == 1) state_->verdict(done);
}

testing::AssertionResult Tally::all_succeed() const {
  for (std::size_t seen = state_->remaining; state_->verdict.stays_empty(patience);) {
    if (std::exchange(seen, state_->remaining) != state_->remaining) continue;
    return testing::AssertionFailure() << seen << " operations hang";
  }
  const Completion done = state_->verdict.next();
  return done.ok() ? testing::AssertionSuccess() : testing::AssertionFailure() << done;
}

void filter_input(Scenario& job, Rank rank, const std::string& rules) {
  job.run_on(rank, {"/usr/sbin/nft",
                    fmt::format("table inet wall {{ chain in {{ type filter hook input priority 0; "
                                "{}; }}; }}",
                                rules)});
}

}  // namespace landfall::test
