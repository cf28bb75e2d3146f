#pragma once

#include <atomic>
#include <future>
#include <map>

#include "launch/base/finish_gate.hpp"
#include "launch/output/output_relay.hpp"

namespace landfall::launch {

/// `Ranks::finish_gate` for the children of this process. Any thread may use it, also after the
/// relay has ended.
class LocalGate {
 public:
  /// Those of an `OutputRelay`, if the ranks have one.
  explicit LocalGate(std::vector<LabelledPipe> pipes) : pipes_(std::move(pipes)) {}

  bool may_finish(const FinishingView& view);
  [[nodiscard]] bool has_refused() const { return has_refused_; }

 private:
  std::vector<LabelledPipe> pipes_;
  std::mutex mutex_;
  /// Each says whether all was written.
  std::map<FinishingView, std::shared_future<bool>> flushes_;
  std::atomic<bool> has_refused_ = false;
};

}  // namespace landfall::launch
