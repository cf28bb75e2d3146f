#pragma once

#include <map>
#include <optional>

#include "bootstrap/rpc/rpc_loop.hpp"
#include "membership/electorate.hpp"
#include "membership/log.hpp"

namespace landfall::membership {

/// The entry would oust processes that may be running, and leave no majority. That may pass.
class NoMajority : public KeeperUnreachable {
 public:
  using KeeperUnreachable::KeeperUnreachable;
};

/// Finds out whether a replacement or a command may oust some processes. Either their ends have
/// been witnessed, by this host's kernel or by the keeper, or a majority must stay.
class Canvass {
 public:
  /// All must outlive this object. `own` is where the caller listens, if it does.
  Canvass(bootstrap::RpcLoop& rpc, Log& log, const Job& job,
          const std::optional<wire::Endpoint>& own = {})
      : rpc_(rpc), log_(log), job_(job), own_(own) {}

  /// Asks the keeper and the ranks, as far as that is needed. It may take a few seconds.
  void ask(const Roster& going);
  /// For the entry's `number`, on the log as it is now. Throws `NoMajority`.
  [[nodiscard]] Entry::Deaths permit(const Roster& going) const;

 private:
  [[nodiscard]] bool has_ended(const wire::Member& process) const;
  [[nodiscard]] bool have_ended(const Roster& processes) const;
  [[nodiscard]] wire::Majority count_without(const Roster& going) const;
  [[nodiscard]] bool allows(const Roster& going) const;
  void look_on_this_host(const Roster& processes);
  void ask_the_keeper(Clock::duration lately);
  void ask_the_ranks(const Roster& going);

  bootstrap::RpcLoop& rpc_;
  Log& log_;
  const Job& job_;
  std::optional<wire::Endpoint> own_;
  Whereabouts whereabouts_ = Whereabouts::away_from_the_keeper;
  std::map<std::uint64_t, Stance::Kind> stances_;  ///< By life.
};

}  // namespace landfall::membership
