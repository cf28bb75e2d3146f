#pragma once

#include <map>

#include "bootstrap/rpc/rpc_loop.hpp"
#include "membership/log.hpp"

namespace landfall::membership {

/// Tells a few ranks of a job which processes the log has ended. Their heartbeats tell the rest.
/// Of an abort it tells all.
///
/// That only makes errors prompt. Nothing that is promised depends on its getting through.
class Announcer {
 public:
  /// Both must outlive this object, which must outlive its calls.
  Announcer(const Log& log, bootstrap::RpcLoop& rpc) : log_(log), rpc_(rpc) {}

  /// Makes the calls that are due. Returns whether some news has yet to get through.
  bool take_turn();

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
  std::map<wire::Run, Progress> progress_;
  bool has_aborted_ = false;
};

}  // namespace landfall::membership
