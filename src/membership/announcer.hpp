#pragma once

#include <functional>
#include <map>

#include "bootstrap/rpc/rpc_loop.hpp"
#include "membership/log.hpp"

namespace landfall::membership {

/// Tells a few ranks of a job which processes the log has ended. Their heartbeats tell the rest.
/// It goes on until one has answered. Of an abort it tells all.
class Announcer {
 public:
  /// Both must outlive this object, which must outlive its calls.
  /// News of a job is held back while `may_announce` says no.
  Announcer(const Log& log, bootstrap::RpcLoop& rpc, std::function<bool(const Job&)> may_announce)
      : log_(log), rpc_(rpc), may_announce_(std::move(may_announce)) {}

  /// Makes the calls that are due.
  void take_turn();
  /// Whether the news of that job has got through, or no rank is left to hear it.
  [[nodiscard]] bool has_told(const Job& job) const;

 private:
  struct Progress {
    std::uint64_t endings = 0;  ///< What is being announced.
    unsigned rounds = 0;
    Clock::time_point next_round{};
    bool is_done = true;
  };

  void call_some(const Job& job, Progress& progress);

  const Log& log_;
  bootstrap::RpcLoop& rpc_;
  std::function<bool(const Job&)> may_announce_;
  std::map<wire::Run, Progress> progress_;
  bool has_aborted_ = false;
};

}  // namespace landfall::membership
