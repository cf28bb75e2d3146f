#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <functional>
#include <future>
#include <string>
#include <string_view>
#include <utility>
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

/// In a job whose keeper moves, LANDFALL_KEEPER is the path of a file in which the rank's agent
/// names the present one.
inline bool is_keepers_file(std::string_view keeper) { return keeper.starts_with('/'); }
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
      if (find_a_better_keeper(answer.following, relays))
        answer = expect<Answer>(send(question, relays));
    }
    require_the_same_keeper();
    return answer;
  }
  /// The identity of the one that `ask` has met, or 0.
  [[nodiscard]] std::uint64_t keeper() const { return asked_keeper_; }
  /// Where the keeper last answered a direct call. All zeros if it has not.
  [[nodiscard]] const wire::Endpoint& answered_at() const { return answered_at_; }
  /// The same, but all zeros if another keeper has answered since, through a relay.
  [[nodiscard]] wire::Endpoint address_for_others() const {
    return keeper_ == direct_keeper_ ? answered_at_ : wire::Endpoint{};
  }
  /// How long an answer takes, at least.
  [[nodiscard]] Clock::duration call_time() const { return std::ranges::min(call_times_); }
  /// For the keeper that has just answered. Unless its following is full, this asks the others
  /// about once a second, and returns whether the next request goes to one with a larger.
  bool find_a_better_keeper(std::uint64_t following, const Relays& relays);
  /// Where a sure keeper is. Its next line goes round a dead link before it goes to another.
  void stay_at(const wire::Endpoint& keeper) { tried_first_ = sure_at_ = keeper; }

  /// For a rank that has just been answered. It opens a lifeline, if the keeper lacks one.
  void keep_lifeline();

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
  /// The following and the identity of each that answers soon. It ends once one's is full.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> inquire(const bootstrap::Endpoints& others,
                                                               const Relays& relays);
  void read_folder();
  /// The keeper that the agent names, if that is another than `has_moved` last found.
  [[nodiscard]] std::optional<std::string> newly_named() const;
  bool has_moved();
  bootstrap::Endpoints resolve();

  std::string addresses_;
  std::string file_;     ///< See `is_keepers_file`.
  std::string job_dir_;  ///< If it is set, the folder has the addresses.
  std::future<std::optional<std::string>> folders_answer_;
  std::function<bool()> is_unwanted_;
  bootstrap::Resolver resolver_;
  bootstrap::RpcLoop rpc_;
  Clock::duration timeout_;
  wire::Endpoint answered_at_{};
  std::uint64_t direct_keeper_ = 0;  ///< The one that answered there.
  wire::Endpoint tried_first_{}, sure_at_{};
  bool must_look_ = true;  ///< The next request goes to addresses that are read anew.
  Clock::time_point next_search_{};
  std::array<Clock::duration, 2> call_times_{};
  std::optional<Line> line_, lifeline_;
  // Of the keeper at the other end of those.
  std::uint64_t keeper_ = 0;
  Welcome welcome_;
  bool is_direct_ = false;
  bool needs_a_relay_ = false;  ///< The last call that got through had one.
  bool has_news_ = false;
  bool is_lifeline_in_doubt_ = false;
  Clock::time_point next_lifeline_{};
  wire::Member self_{};  ///< Of a rank that reports.
  std::uint64_t asked_keeper_ = 0;
};

}  // namespace landfall::membership
