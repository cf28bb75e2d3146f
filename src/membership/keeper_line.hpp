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
#include "membership/hotline.hpp"
#include "membership/lifelines.hpp"
#include "membership/relays.hpp"
#include "membership/request.hpp"
#include "wire/view_report.hpp"

namespace landfall::membership {

/// As the last of a keeper's addresses, it lets the job start although none of the others answers.
inline constexpr std::string_view or_no_keeper = ",none";

/// What ranks and their keeper sign their calls with.
wire::Secret secret_of(const Options& options);

/// In a job folder, the keeper's addresses.
inline constexpr const char* keeper_file = "keeper";

/// Those of LANDFALL_KEEPER. Throws if it is malformed.
std::vector<HostSlot> parse_keeper_places(std::string text);

/// Makes blocking calls to a job's keeper.
class KeeperLine {
 public:
  /// A call is given up as soon as `is_unwanted` says so.
  KeeperLine(
      const Options& options, const wire::Secret& secret,
      std::function<bool()> is_unwanted = [] { return false; });
  KeeperLine(const KeeperLine&) = delete;
  KeeperLine& operator=(const KeeperLine&) = delete;
  ~KeeperLine() {
    drop_hotline();
    drop_quiet_line();
  }

  /// Throws `KeeperUnreachable` if no keeper answers. `relays` are ranks that may put the call
  /// through, if it does not connect.
  wire::Letter call(wire::Letter letter, std::vector<wire::Member> relays = {});
  /// The same, but it tries the hotline first.
  wire::Letter send(wire::Letter letter, std::vector<wire::Member> relays = {});
  /// As `send`, but it throws `KeeperRestarted` if another keeper answers than before. Of
  /// several keepers, it asks the one that the ranks follow.
  wire::Letter ask(Request request, std::uint64_t index, std::string report = {},
                   const Relays& relays = {}, const wire::Run& run = {});
  /// Where the keeper last answered a direct call. All zeros if it has not.
  [[nodiscard]] const wire::Endpoint& answered_at() const { return answered_at_; }
  /// How long a call takes, at least.
  [[nodiscard]] Clock::duration call_time() const { return std::ranges::min(call_times_); }
  /// Of the keeper that has just answered. Calls stay with one that is sure. Otherwise they look
  /// for another now and then, all ranks in the same order.
  void note_standing(wire::KeepersWord::Standing standing);
  /// For a process that a sure keeper there has just let in.
  void begin_at(const wire::Endpoint& keeper) { tried_first_ = sure_at_ = keeper; }

  /// Tries to open one, if there is none and the keeper has just accepted a direct call.
  void keep_hotline();
  /// -1 if there is none.
  [[nodiscard]] int hotline() const { return hotline_ ? hotline_->socket() : -1; }
  /// Whether the hotline has had a notice since it was last read, or has ended.
  bool take_news();
  /// Or until the hotline or the descriptor `bell` is readable.
  void sleep_until(Clock::time_point time, int bell = -1) const;
  /// The last notice of a keeper whose process has ended, once.
  std::optional<wire::Greeting> take_end() { return std::exchange(certain_end_, std::nullopt); }

 private:
  bootstrap::Outcome dial(const bootstrap::Endpoints& endpoints, wire::Letter letter,
                          Clock::duration timeout, std::vector<wire::Member> relays = {});
  std::optional<wire::Letter> read_hotline(Clock::time_point deadline);
  void drop_hotline();
  std::optional<Hotline> open_hotline(bool is_quiet);
  void read_quiet_line();
  void drop_quiet_line();
  void read_folder();
  /// The next call tries every other address before the one that last answered.
  void pass_over();
  /// If another has a larger following than the one that has just answered, calls go there next.
  bool find_a_better_keeper(std::uint8_t following);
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
  bool must_look_ =
      true;  ///< The next request goes by a call, and to addresses that are read anew.
  std::optional<Clock::time_point> next_look_;
  unsigned vain_looks_ = 0;
  Clock::time_point next_search_{};
  std::array<Clock::duration, 2> call_times_{};
  wire::Run run_{};                ///< Of the last caller.
  std::uint64_t direct_life_ = 0;  ///< The keeper that answered the last call, if directly.
  std::uint64_t last_life_ = 0;    ///< The last that has answered by any route.
  Lifeline lifeline_;
  std::optional<Hotline> hotline_, quiet_line_;
  bool wants_a_quiet_line_ = false;
  std::uint64_t hotlines_life_ = 0;  ///< The keeper that was last asked for a hotline.
  Clock::time_point next_hotline_{}, next_quiet_line_{};
  /// A hotline's last notice: while it is open, once it has ended, and once a call has agreed.
  std::optional<wire::Greeting> notice_, quiet_notice_, likely_end_, certain_end_;
  std::uint64_t keepers_life_ = 0;
};

}  // namespace landfall::membership
