#pragma once

#include <deque>
#include <future>
#include <memory>

#include "launch/link/agent_setup.hpp"
#include "launch/link/link.hpp"

namespace landfall::launch {

/// A deputy's part: see launch/output/folder_copies.hpp. It uses the folder on a thread of its own,
/// since its server may hang.
class FolderCopy {
 public:
  /// As the `rank` of a `Kind::copy`, and of its answer. That to the first two has `OutputSizes`.
  /// The last tells a leaving agent that the job can do without its copy, and has no answer.
  enum Errand : std::uint8_t { store, survey, fetch, conclude, dismiss };
  /// As the `number` of an answer.
  static constexpr std::uint64_t cannot_write = UINT64_MAX;

  explicit FolderCopy(const AgentSetup& setup) : setup_(setup) {}

  void take(const Message& piece);
  /// Sends the answers that are ready.
  void work(Link& link);
  [[nodiscard]] bool is_busy() const { return answer_.valid() || !pieces_.empty(); }
  /// Whether the job may have no other copy of something in this one.
  [[nodiscard]] bool is_needed() const { return folder_ && !is_dismissed_; }
  /// For each pulse of the supervisor, which sends its deputies something as often.
  void note_pulse();

 private:
  struct Folder;

  const AgentSetup& setup_;
  std::shared_ptr<Folder> folder_;
  std::deque<Message> pieces_;
  std::future<Message> answer_;
  Clock::time_point used_at_{};
  bool is_dismissed_ = false;
};

}  // namespace landfall::launch
