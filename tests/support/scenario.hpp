#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string_view>

#include "launch/commands/local_job.hpp"
#include "tests/support/marks.hpp"
#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {

struct Cast {
  Rank ranks = 2;
  /// Needed for cuts, resets and per-rank network settings.
  bool own_networks = false;
  std::uint64_t link_bits_per_second = 0;
  launch::Paths paths{};
  Configure configure{};
  unsigned workers = 1;
  /// For each wait of the scenario's own.
  std::chrono::seconds patience = test::patience;
};

/// A test whose ranks are real processes. The test's own process directs, and each rank runs the
/// test again from its top as far as `start`. A rank's failed expectations fail the test.
///
///     Scenario job({.ranks = 2});
///     job.start([&](Node& node) {
///       const auto received = receive(node, 1, tag, 100);
///       job.mark("posted");
///       EXPECT_TRUE(job.fails_in_time(received));
///     });
///     job.await("posted", 2);
///     job.kill(1);
class Scenario {
 public:
  explicit Scenario(Cast cast);
  ~Scenario() { finish(); }

  /// Runs `step` in the director only, for set-up that must come before `start`.
  void prepare(const std::function<void()>& step) const;
  /// The director starts the ranks and returns. A rank joins, runs `body`, closes and exits.
  void start(const std::function<void(Node&)>& body);
  /// The same, for a body that joins by itself.
  void start_unjoined(const std::function<void(const Options&, ReadyQueue&)>& body);

  // For the director and the ranks.

  void mark(std::string_view name, std::uint32_t amount = 1) { marks_.add(name, amount); }
  [[nodiscard]] std::uint32_t count(std::string_view name) const { return marks_.count(name); }
  /// Waits until `name` has been marked `count` times. Throws if it never is.
  void await(std::string_view name, std::uint32_t count = 1);
  /// Marks `name` and waits until `count` have: a barrier that does not use the library.
  void meet(std::string_view name, std::uint32_t count);
  /// Marks `name` and sleeps for good, in a rank that the director will kill or stop. A rank
  /// that has failed an expectation exits instead.
  [[noreturn]] void linger(std::string_view name);
  [[nodiscard]] std::chrono::duration<double> since_fault(
      Clock::time_point now = Clock::now()) const;
  /// Whether it failed with `code` within 10 s of the latest fault.
  [[nodiscard]] testing::AssertionResult fails_in_time(const Completion& done,
                                                       ErrorCode code = ErrorCode::peer_lost) const;
  [[nodiscard]] testing::AssertionResult fails_in_time(const Transfer& transfer) const {
    return fails_in_time(transfer.wait());
  }

  // For the director. Each fault marks "fault" once it is in force.

  void kill(Rank rank) { kill(std::vector{rank}); }
  void kill(const std::vector<Rank>& ranks);
  void stop(Rank rank) { stop(std::vector{rank}); }
  void stop(const std::vector<Rank>& ranks);
  void cut(const std::vector<Rank>& from, const std::vector<Rank>& to);
  void cut_both_ways(const std::vector<Rank>& some, const std::vector<Rank>& others);
  /// Aborts every TCP connection of the rank, and leaves its listener.
  void reset_connections(Rank rank);
  /// Any other fault.
  void inject(const std::function<void()>& fault);
  void resume(Rank rank);
  void restart(Rank rank, const launch::Environment& environment = {});
  /// Runs a command in the rank's network and returns its output.
  std::string run_on(Rank rank, const launch::Command& command);
  /// For healing, process ids, addresses and output.
  launch::LocalJob& processes() { return job_.value(); }

  /// Waits for each rank that is not killed or stopped, and expects it to have passed.
  void finish();

 private:
  [[nodiscard]] bool a_rank_has_failed();
  void report();
  void signal_and_wait(const std::vector<Rank>& ranks, int signal_number);

  Cast cast_;
  std::optional<TemporaryFolder> folder_;  // Like `job_`, only in the director.
  std::filesystem::path marks_file_;
  Marks marks_;
  std::optional<launch::LocalJob> job_;
  std::set<Rank> running_;
};

}  // namespace landfall::test
