#pragma once

#include <atomic>
#include <future>
#include <map>

#include "bootstrap/board.hpp"
#include "launch/base/finish_gate.hpp"
#include "launch/output/output_relay.hpp"

namespace landfall::launch {

/// `Ranks::finish_gate` for the children of this process. Any thread may use it, also after the
/// relay has ended.
class LocalGate {
 public:
  /// Those of an `OutputRelay`, if the ranks have one.
  explicit LocalGate(std::vector<LabelledPipe> pipes) : pipes_(std::move(pipes)) {}

  /// What a rank has asked on the board.
  struct Request {
    std::uint64_t number = 0;
    std::shared_future<bool> is_written{};
  };

  bool may_finish(const FinishingView& view);
  /// For a rank with these pipes, which one thread looks after.
  void answer(const bootstrap::BoardSlot& slot, const std::vector<LabelledPipe>& pipes,
              Request& request);
  [[nodiscard]] bool has_refused() const { return has_refused_; }

 private:
  bool passes(std::shared_future<bool>& is_written, const std::function<bool()>& check);

  std::vector<LabelledPipe> pipes_;
  std::mutex mutex_;
  /// Each says whether all was written.
  std::map<FinishingView, std::shared_future<bool>> flushes_;
  std::atomic<bool> has_refused_ = false;
};

}  // namespace landfall::launch
