#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <future>
#include <string>
#include <string_view>
#include <vector>

#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "landfall/hosts.hpp"
#include "landfall/options.hpp"
#include "membership/line.hpp"
#include "membership/messages.hpp"
#include "membership/relays.hpp"

namespace landfall::membership {

/// As the last of a keeper's addresses, it lets the job start although none of the others answers.
inline constexpr std::string_view or_no_keeper = ",none";

/// What ranks and their keeper sign their calls with.
wire::Secret secret_of(const Options& options);

/// In a job folder, the keeper's addresses.
inline constexpr const char* keeper_file = "keeper";

/// Those of LANDFALL_KEEPER. Throws if it is malformed.
std::vector<HostSlot> parse_keeper_places(std::string text);

/// Makes blocking requests of a job's keeper, on one line that it dials again whenever that fails.
/// A line through a relay serves one request, so that the next tries the direct link again.
class KeeperLine {
 public:
  /// A call is given up as soon as `is_unwanted` says so.
  KeeperLine(
      const Options& options, const wire::Secret& secret,
      std::function<bool()> is_unwanted = [] { return false; });
  KeeperLine(const KeeperLine&) = delete;
  KeeperLine& operator=(const KeeperLine&) = delete;
  ~KeeperLine();

  /// Throws `KeeperUnreachable` if no keeper answers. `relays` may put it through, if the direct
  /// link is dead.
  Reply send(const Request& request, const Relays& relays = {});
  /// As `send`, but it throws `KeeperRestarted` if another keeper answers than before. Of
  /// several keepers, it asks the one that the ranks follow.
  template <typename Question>
  typename Question::Answer ask(const Question& question, const Relays& relays = {}) {
    using Answer = typename Question::Answer;
    Answer answer = expect<Answer>(send(question, relays));
    if constexpr (requires { answer.following; }) {
      if (find_a_better_keeper(answer.following)) answer = expect<Answer>(send(question, relays));
    }
    require_the_same_keeper();
    return answer;
  }
  /// The identity of the one that `ask` has met, or 0.
  [[nodiscard]] std::uint64_t keeper() const { return asked_keeper_; }
  /// Where the keeper last answered a direct call. All zeros if it has not.
  [[nodiscard]] const wire::Endpoint& answered_at() const { return answered_at_; }
  /// How long an answer takes, at least.
  [[nodiscard]] Clock::duration call_time() const { return std::ranges::min(call_times_); }
  /// Of the keeper that has just answered. Calls stay with one that is sure. Otherwise they look
  /// for another now and then, all ranks in the same order.
  void note_standing(wire::KeepersWord::Standing standing);
  /// For a process that a sure keeper there has just let in.
  void begin_at(const wire::Endpoint& keeper) { tried_first_ = sure_at_ = keeper; }

  /// For a rank that has just been answered. If the keeper asks for that, it opens the lines by
  /// which each can see the other die.
  void keep_watch(const wire::Member& self);
  /// The last notice of a keeper whose process has ended, once.
  std::optional<reply::Notice> take_end() { return std::exchange(certain_end_, std::nullopt); }

  /// It is readable when there may be news. -1 if there is no line.
  [[nodiscard]] int signal() const { return line_ ? line_->interest().fd : -1; }
  /// Whether the keeper has had news since its last answer, or the line has ended.
  bool take_news();
  /// Or until there may be news, or the descriptor `bell` is readable.
  void sleep_until(Clock::time_point time, int bell = -1) const;

 private:
  template <typename Answer>
  static Answer expect(Reply reply) {
    if (!std::holds_alternative<Answer>(reply)) throw_unexpected(reply);
    return std::get<Answer>(std::move(reply));
  }
  [[noreturn]] static void throw_unexpected(const Reply& reply);
  void require_the_same_keeper();

  /// Returns early, with nothing, once `is_needless` says so.
  bootstrap::Outcome dial(const bootstrap::Endpoints& endpoints, const Relays& relays,
                          Clock::duration timeout, absl::FunctionRef<bool()> is_needless);
  /// The present line may still answer meanwhile, and is then kept.
  std::optional<Reply> send_anew(const Request& request, const bootstrap::Endpoints& endpoints,
                                 const Relays& relays, Clock::duration timeout);
  /// Gives up once nothing has moved for `patience`.
  std::optional<Reply> await_answer(Clock::duration patience);
  void note_keeper(const bootstrap::Outcome& call);
  /// Another line to the keeper that has just answered.
  std::optional<Line> open_beside(const Request& purpose);
  void read_quiet_line();
  /// Of those at these addresses that answer soon. It may end once one is sure and followed.
  std::vector<Backing> inquire(const bootstrap::Endpoints& endpoints, const wire::Run& run);
  void read_folder();
  /// The next call tries every other address before the one that last answered.
  void pass_over();
  /// If another has a larger following than the one that has just answered, calls go there next.
  bool find_a_better_keeper(std::uint32_t following);
  /// One that is sure and followed, or else the first of those that can do without the most
  /// holders. All zeros if there is neither.
  wire::Endpoint find_likeliest_keeper();
  bootstrap::Endpoints resolve();

  std::string addresses_;
  std::string job_dir_;  ///< If it is set, the folder has the addresses.
  std::future<std::optional<std::string>> folders_answer_;
  std::function<bool()> is_unwanted_;
  bootstrap::Resolver resolver_;
  bootstrap::RpcLoop rpc_;
  Clock::duration timeout_;
  wire::Endpoint answered_at_{};
  wire::Endpoint tried_first_{}, tried_last_{}, sure_at_{};
  bool must_look_ = true;  ///< The next request goes to addresses that are read anew.
  std::optional<Clock::time_point> next_look_;
  unsigned vain_looks_ = 0;
  Clock::time_point next_search_{};
  std::array<Clock::duration, 2> call_times_{};
  std::optional<Line> line_, lifeline_, quiet_line_;
  // Of the keeper at the other end of those.
  std::uint64_t keeper_ = 0;
  Welcome welcome_;
  bool is_direct_ = false;
  bool has_news_ = false;
  bool is_lifeline_in_doubt_ = false;
  Clock::time_point next_watch_{};
  wire::Member self_{};  ///< Of a rank that reports.
  /// The last notice: while its line is open, once that has ended, and once a call has agreed.
  std::optional<reply::Notice> notice_, likely_end_, certain_end_;
  std::uint64_t asked_keeper_ = 0;
};

}  // namespace landfall::membership
