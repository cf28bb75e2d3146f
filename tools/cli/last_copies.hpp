#pragma once

#include "bootstrap/rpc/rpc_loop.hpp"
#include "membership/log.hpp"

namespace landfall::cli {

/// Keeps one `landfall retire` from taking the last copies of a checkpoint in memory.
class LastCopies {
 public:
  /// All three must outlive this object. `job` is one of the log's.
  LastCopies(bootstrap::RpcLoop& rpc, membership::Log& log, const membership::Job& job)
      : rpc_(rpc), log_(log), job_(job), first_commit_(job.checkpoint()) {}

  /// Throws if some part may be only with running processes among `going`. With `are_dead`, only an
  /// answer shows that one runs.
  ///
  /// The result holds for the log as this leaves it. So call it just before each offer of the
  /// entry, which then fails if a save or another retirement has got in first.
  void spare(const membership::Roster& going, bool are_dead);

 private:
  [[nodiscard]] bool has_two_fresh_copies() const;

  bootstrap::RpcLoop& rpc_;
  membership::Log& log_;
  const membership::Job& job_;
  std::optional<membership::Checkpoint> first_commit_;
  unsigned overtakings_ = 0;
  std::optional<membership::Checkpoint> last_commit_ = first_commit_;
};

}  // namespace landfall::cli
