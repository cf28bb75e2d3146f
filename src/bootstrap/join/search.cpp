#include "bootstrap/join/search.hpp"

#include <algorithm>
#include <utility>

#include "bootstrap/failure.hpp"

namespace landfall::bootstrap {
namespace {

using namespace std::chrono_literals;
using wire::Verdict;

constexpr Rank ranks_asked_first = 4;
constexpr Rank ranks_asked_together = 128;
constexpr Clock::duration shortest_pause = 100ms;

/// Asks every rank, again and again. Silence proves nothing, and a refusal only once it has
/// outlasted any hiccup, since firewalls send them too.
class Searching {
 public:
  Searching(Joiner& joiner, const Search& search)
      : joiner_(joiner), search_(search), size_(joiner.options.size) {}

  std::optional<Roster> run() {
    ask_every(stride_for(ranks_asked_first), 0, Clock::now() + shortest_pause);
    auto gone_since = Clock::time_point::max();
    for (Clock::duration pause = shortest_pause; !roster_; pause *= 2) {
      const auto began_at = Clock::now();
      sweep();
      if (roster_) break;
      if (sweep_.has_gatherer && search_.may_gather) return std::nullopt;
      doubt_ = sweep_.doubt;
      gone_since = doubt_.empty() ? std::min(gone_since, Clock::now()) : Clock::time_point::max();
      const Clock::duration patience =
          sweep_.is_local ? shortest_pause : joiner_.options.peer_timeout;
      const bool is_gone = gone_since <= began_at - patience;
      if (is_gone || joiner_.is_nearly_out_of_time()) ask_callers();
      if (roster_) break;
      if (is_gone) report_end();
      // All ranks of a job may be searching at once, so a larger one is asked less often.
      pause = std::min<Clock::duration>(pause, std::max<Clock::duration>(500ms, size_ * 4ms));
      joiner_.rpc.wait_for(std::min(pause, joiner_.deadline() - Clock::now()));
      if (Clock::now() >= joiner_.deadline()) time_out();
    }
    return std::move(roster_);
  }

 private:
  struct Sweep {
    bool has_gatherer = false;
    /// Every call was refused by this very host, at a port that a rank had opened.
    bool is_local = true;
    std::string doubt{};  ///< About a rank that may be running.
  };

  [[nodiscard]] Rank stride_for(Rank count) const { return (size_ + count - 1) / count; }

  void sweep() {
    sweep_ = {};
    const Rank stride = stride_for(ranks_asked_together);
    for (Rank first = 0; first < stride && !roster_; ++first)
      ask_every(stride, first, Clock::time_point::max());
  }

  /// The ranks are spread evenly, so that a dead rack does not hide the rest of the job.
  void ask_every(Rank stride, Rank first, Clock::time_point until) {
    for (Rank step = first; step < size_; step += stride) {
      const Rank rank = (joiner_.self.rank + 1 + step) % size_;
      joiner_.call(joiner_.make_message(wire::Purpose::join, rank),
                   [this, rank](const Outcome& outcome) { take(rank, outcome); });
    }
    while (!roster_ && joiner_.rpc.has_calls() && Clock::now() < until) {
      if (Clock::now() >= joiner_.deadline()) time_out();
      joiner_.rpc.wait(std::min(until, joiner_.deadline()));
    }
    joiner_.rpc.abandon_calls();
  }

  void ask_callers() {
    joiner_.call_callers([this](const Outcome& outcome) { take(joiner_.self.rank, outcome); });
    joiner_.rpc.finish_calls();
  }

  void take(Rank rank, const Outcome& outcome) {
    if (roster_) return;
    if (outcome.is(Verdict::running)) {
      roster_ = joiner_.roster_in(outcome.message);
      return joiner_.learn_own_address(outcome);
    }
    // What has this rank's own port may be a running rank. If not, it tells nothing about the job.
    if (rank == joiner_.self.rank) return;
    sweep_.has_gatherer |= outcome.is(Verdict::joining) && !outcome.message.report.empty() &&
                           outcome.message.greeting.is_retry == 0;
    sweep_.is_local &= outcome.result == Result::refused && !joiner_.directory.assignment(rank) &&
                       std::ranges::all_of(outcome.refusals, [this](const wire::Endpoint& at) {
                         return joiner_.interfaces.owns(at.address);
                       });
    problem_ =
        fmt::format("rank {}: {}", rank,
                    outcome.result == Result::answered ? "it is starting, closing or replaced"
                                                       : outcome.problem);
    if (may_be_running(outcome)) sweep_.doubt = problem_;
  }

  static bool may_be_running(const Outcome& outcome) {
    if (outcome.result == Result::refused) return false;
    // A joining process that has a roster is about to run.
    if (outcome.is(Verdict::joining)) return outcome.message.greeting.sender.run != wire::Run{};
    return outcome.result != Result::foreign && outcome.result != Result::answered;
  }

  [[noreturn]] void report_end() const {
    give_up("{}: no rank of a running job answers ({})", search_.otherwise, problem_);
  }

  [[noreturn]] void time_out() const {
    if (doubt_.empty()) report_end();
    give_up(
        "rank {} waited {:g} s for a running rank to answer ({}). Either they are stopped or cut "
        "off, or {}",
        joiner_.self.rank, std::chrono::duration<double>(joiner_.options.join_timeout).count(),
        doubt_, search_.otherwise);
  }

  Joiner& joiner_;
  const Search& search_;
  const Rank size_;
  Sweep sweep_;
  std::string doubt_ = "none has yet";  // That of the last whole sweep.
  std::string problem_ = "it has no other rank";
  std::optional<Roster> roster_;
};

}  // namespace

std::optional<Roster> find_running_job(Joiner& joiner, const Search& search) {
  return Searching(joiner, search).run();
}

}  // namespace landfall::bootstrap
